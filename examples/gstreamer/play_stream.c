/* Feeds PIPELINE from fogrelaysrc, and prints statistics each second, for DURATION_S seconds:
 * play_stream CLUSTER_JSON TOKEN_FILE DURATION_S ['decodebin ! videoconvert ! autovideosink'] */
#include <gst/gst.h>

static void exit_on_error(const GError* error) {
  if (error == NULL) return;
  g_printerr("error: %s\n", error->message);
  exit(1);
}

static void set_property_from_file(GstElement* source, const char* name, const char* path) {
  g_autofree gchar* text = NULL;
  GError* error = NULL;
  g_file_get_contents(path, &text, NULL, &error);
  exit_on_error(error);
  g_object_set(source, name, g_strstrip(text), NULL);
}

static void print_statistics(GstElement* source) {
  g_autoptr(GstStructure) statistics = NULL;
  guint64 counts[4];
  g_object_get(source, "statistics", &statistics, NULL);
  gst_structure_get(statistics, "played-chunk-count", G_TYPE_UINT64, &counts[0],
                    "skipped-chunk-count", G_TYPE_UINT64, &counts[1], "fog-bytes", G_TYPE_UINT64,
                    &counts[2], "edge-bytes", G_TYPE_UINT64, &counts[3], NULL);
  g_print("played=%" G_GUINT64_FORMAT " skipped=%" G_GUINT64_FORMAT " fog_bytes=%" G_GUINT64_FORMAT
          " edge_bytes=%" G_GUINT64_FORMAT "\n",
          counts[0], counts[1], counts[2], counts[3]);
}

int main(int argument_count, char** arguments) {
  gst_init(&argument_count, &arguments);
  if (argument_count != 4 && argument_count != 5) {
    g_printerr("usage: play_stream CLUSTER_JSON TOKEN_FILE DURATION_S [PIPELINE]\n");
    return 2;
  }
  g_autofree gchar* description = g_strconcat(
      "fogrelaysrc name=source ! ",
      argument_count == 5 ? arguments[4] : "decodebin ! videoconvert ! autovideosink", NULL);
  GError* error = NULL;
  g_autoptr(GstElement) pipeline = gst_parse_launch(description, &error);
  exit_on_error(error);
  g_autoptr(GstElement) source = gst_bin_get_by_name(GST_BIN(pipeline), "source");
  g_autoptr(GstBus) bus = gst_element_get_bus(pipeline);
  set_property_from_file(source, "cluster-json", arguments[1]);
  set_property_from_file(source, "token", arguments[2]);
  gst_element_set_state(pipeline, GST_STATE_PLAYING);
  for (gint64 remaining_s = g_ascii_strtoll(arguments[3], NULL, 10); remaining_s > 0;
       --remaining_s) {
    g_autoptr(GstMessage) message = gst_bus_timed_pop_filtered(bus, GST_SECOND, GST_MESSAGE_ERROR);
    if (message != NULL) gst_message_parse_error(message, &error, NULL);
    exit_on_error(error);
    print_statistics(source);
  }
  gst_element_set_state(pipeline, GST_STATE_NULL);
  return 0;
}
