package org.fogrelay

/** Counts since the start. `delayMicroseconds` is from the origin, for the latest chunk. */
data class Statistics(
    val playedChunkCount: Long,
    val skippedChunkCount: Long,
    val fogBytes: Long,
    val edgeBytes: Long,
    val delayMicroseconds: Long,
)

/**
 * Receives a stream on a thread of its own, and serves it at [url]. fogrelay.h documents the
 * arguments. `handleNotice` runs on that thread, so it must not block, and must not call [close].
 *
 * @throws IllegalArgumentException if the player cannot start.
 */
class FogrelayPlayer(
    clusterJson: String,
    token: String,
    streamName: String = "",
    cdnUrl: String = "",
    maxBitrateKbps: Int = 0,
    isEdgeOnly: Boolean = false,
    private val handleNotice: (name: String, message: String, detail: String) -> Unit,
) : AutoCloseable {
    // A notice can arrive before startPlayer returns. A call that it makes waits for the lock.
    private var handle = 0L

    init {
        require(maxBitrateKbps >= 0) { "maxBitrateKbps is negative" }
        synchronized(this) {
            handle = startPlayer(clusterJson, token, streamName, cdnUrl, maxBitrateKbps, isEdgeOnly)
        }
    }

    /** For ExoPlayer. Its path is a secret, so do not log it. */
    val url: String = getUrl(handle)

    @Synchronized fun setToken(token: String) = setToken(getOpenHandle(), token)

    @Synchronized fun setMaxBitrate(kbps: Int) {
        require(kbps >= 0) { "kbps is negative" }
        setMaxBitrate(getOpenHandle(), kbps)
    }

    @Synchronized fun getStatistics(): Statistics {
        val (playedCount, skippedCount, fogBytes, edgeBytes, delay) = getStatistics(getOpenHandle())
        return Statistics(playedCount, skippedCount, fogBytes, edgeBytes, delay)
    }

    // It joins the player's thread without the lock, which a running handleNotice may need.
    override fun close() {
        val openHandle = synchronized(this) { handle.also { handle = 0L } }
        if (openHandle != 0L) destroyPlayer(openHandle)
    }

    private fun getOpenHandle() = handle.also { check(it != 0L) { "the player is closed" } }

    // fogrelay_jni.c calls it.
    private fun dispatchNotice(name: ByteArray, message: ByteArray, detail: ByteArray) =
        handleNotice(String(name), String(message), String(detail))

    private external fun startPlayer(
        clusterJson: String,
        token: String,
        streamName: String,
        cdnUrl: String,
        maxBitrateKbps: Int,
        isEdgeOnly: Boolean,
    ): Long
    private external fun getUrl(handle: Long): String
    private external fun setToken(handle: Long, token: String)
    private external fun setMaxBitrate(handle: Long, kbps: Int)
    private external fun getStatistics(handle: Long): LongArray
    private external fun destroyPlayer(handle: Long)

    private companion object {
        init {
            System.loadLibrary("fogrelay_jni")
        }
    }
}
