// Untested: no Swift compiler was available.
import CFogrelay
import Foundation

public struct FogrelayError: Error {
    public let message = String(cString: fogrelay_get_last_error())
}

/// Receives a stream on a thread of its own, and serves it at `url` until it is released.
/// fogrelay.h documents the arguments.
public final class FogrelayPlayer {
    public typealias NoticeHandler = (_ name: String, _ message: String, _ detail: String) -> Void

    private final class Listener {
        let handleNotice: NoticeHandler
        init(_ handleNotice: @escaping NoticeHandler) { self.handleNotice = handleNotice }
    }

    /// For AVPlayer. Its path is a secret, so do not log it.
    public let url: URL
    private let listener: Listener
    private let handle: OpaquePointer

    /// `handleNotice` runs on the main queue.
    public init(
        clusterJson: String, token: String, streamName: String = "", cdnUrl: String = "",
        maxBitrateKbps: UInt32 = 0, isEdgeOnly: Bool = false, handleNotice: @escaping NoticeHandler
    ) throws {
        let listener = Listener(handleNotice)
        let texts = [clusterJson, token, streamName, cdnUrl].map { strdup($0) }
        defer { texts.forEach { free($0) } }
        var options = fogrelay_options()
        options.struct_size = MemoryLayout<fogrelay_options>.size
        options.cluster_json = UnsafePointer(texts[0])
        options.token = UnsafePointer(texts[1])
        options.stream_name = UnsafePointer(texts[2])
        options.cdn_url = UnsafePointer(texts[3])
        options.max_bitrate_kbps = maxBitrateKbps
        options.is_edge_only = isEdgeOnly ? 1 : 0
        options.callbacks.user_data = Unmanaged.passUnretained(listener).toOpaque()
        options.callbacks.handle_notice = { userData, name, message, detail in
            let listener = Unmanaged<Listener>.fromOpaque(userData!).takeUnretainedValue()
            let notice = [name, message, detail].map { String(cString: $0!) }
            DispatchQueue.main.async { listener.handleNotice(notice[0], notice[1], notice[2]) }
        }
        guard let handle = fogrelay_start_player(&options) else { throw FogrelayError() }
        self.listener = listener
        self.handle = handle
        url = URL(string: String(cString: fogrelay_get_url(handle)))!
    }

    deinit { fogrelay_destroy_player(handle) }

    public func setToken(_ token: String) throws {
        if fogrelay_set_token(handle, token) != 0 { throw FogrelayError() }
    }

    public func setMaxBitrate(kbps: UInt32) throws {
        if fogrelay_set_max_bitrate(handle, kbps) != 0 { throw FogrelayError() }
    }

    public func getStatistics() -> fogrelay_statistics { fogrelay_get_statistics(handle) }
}
