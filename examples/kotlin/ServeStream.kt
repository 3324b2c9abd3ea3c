// Prints a URL for a media player, and then statistics each second, for DURATION_S seconds.
import java.io.File
import org.fogrelay.FogrelayPlayer

fun main(arguments: Array<String>) {
    require(arguments.size == 3) { "usage: serve_stream CLUSTER_JSON TOKEN_FILE DURATION_S" }
    val (clusterJson, token) = arguments.take(2).map { File(it).readText().trim() }
    FogrelayPlayer(clusterJson, token) { name, message, _ -> println("$name: $message") }.use {
        println("url: ${it.url}")
        for (second in 1..arguments[2].toInt()) {
            Thread.sleep(1000)
            val (playedCount, skippedCount, fogBytes, edgeBytes) = it.getStatistics()
            println(
                "played=$playedCount skipped=$skippedCount fog_bytes=$fogBytes edge_bytes=$edgeBytes"
            )
        }
    }
}
