/* fogrelaysrc: a live GStreamer source of MPEG-TS. See docs/devices.md. */
#include <fogrelay/fogrelay.h>
#include <gst/base/gstpushsrc.h>

/* If the pipeline stops reading, the queue is discarded at this size. */
enum { max_queue_size = 16 << 20 };
enum { cluster_json_id = 1, token_id, stream_name_id, statistics_id };

G_DECLARE_FINAL_TYPE(FogrelaySource, fogrelay_source, FOGRELAY, SOURCE, GstPushSrc)

/* The object's lock protects the members. */
struct _FogrelaySource {
  GstPushSrc parent;
  gchar* texts[statistics_id]; /* The text properties, by their id. */
  fogrelay_player* player;
  GCond condition;
  GQueue buffers;
  gsize queue_size;
  gboolean is_discontinuity;
  gboolean is_flushing;
};

G_DEFINE_TYPE(FogrelaySource, fogrelay_source, GST_TYPE_PUSH_SRC)

static void discard_buffers(FogrelaySource* source) {
  g_queue_clear_full(&source->buffers, (GDestroyNotify)gst_mini_object_unref);
  source->queue_size = 0;
  source->is_discontinuity = TRUE;
}

static void handle_data(void* user_data, const uint8_t* data, size_t size) {
  FogrelaySource* source = user_data;
  GstBuffer* buffer = gst_buffer_new_memdup(data, size);
  GST_OBJECT_LOCK(source);
  if (source->queue_size > max_queue_size) discard_buffers(source);
  if (source->is_discontinuity) GST_BUFFER_FLAG_SET(buffer, GST_BUFFER_FLAG_DISCONT);
  source->is_discontinuity = FALSE;
  source->queue_size += size;
  g_queue_push_tail(&source->buffers, buffer);
  g_cond_signal(&source->condition);
  GST_OBJECT_UNLOCK(source);
}

static void handle_discontinuity(void* user_data) {
  FogrelaySource* source = user_data;
  GST_OBJECT_LOCK(source);
  source->is_discontinuity = TRUE;
  GST_OBJECT_UNLOCK(source);
}

static void handle_skip(void* user_data, G_GNUC_UNUSED uint64_t sequence,
                        G_GNUC_UNUSED const char* reason) {
  handle_discontinuity(user_data);
}

static void handle_notice(void* user_data, const char* name, const char* message,
                          const char* detail) {
  GstStructure* notice =
      gst_structure_new("fogrelay-notice", "name", G_TYPE_STRING, name, "message", G_TYPE_STRING,
                        message, "detail", G_TYPE_STRING, detail, NULL);
  gst_element_post_message(user_data, gst_message_new_element(user_data, notice));
  if (g_str_equal(name, "failed") || g_str_equal(name, "cmaf_stream")) {
    GST_ELEMENT_ERROR(user_data, RESOURCE, READ, ("%s", message), ("%s", detail));
  } else if (g_str_equal(name, "access_denied") || g_str_equal(name, "unknown_stream")) {
    GST_ELEMENT_WARNING(user_data, RESOURCE, NOT_AUTHORIZED, ("%s", message), ("%s", detail));
  }
}

static gboolean start_source(GstBaseSrc* base) {
  FogrelaySource* source = FOGRELAY_SOURCE(base);
  GST_OBJECT_LOCK(source);
  const fogrelay_options options = {
      .struct_size = sizeof(options),
      .cluster_json = source->texts[cluster_json_id],
      .token = source->texts[token_id],
      .stream_name = source->texts[stream_name_id],
      .callbacks = {source, handle_data, handle_skip, handle_discontinuity, handle_notice}};
  const fogrelay_player* player = source->player = fogrelay_start_player(&options);
  GST_OBJECT_UNLOCK(source);
  if (player == NULL) {
    GST_ELEMENT_ERROR(source, RESOURCE, SETTINGS, ("%s", fogrelay_get_last_error()), (NULL));
  }
  return player != NULL;
}

static gboolean stop_source(GstBaseSrc* base) {
  FogrelaySource* source = FOGRELAY_SOURCE(base);
  GST_OBJECT_LOCK(source);
  fogrelay_player* player = g_steal_pointer(&source->player);
  GST_OBJECT_UNLOCK(source);
  fogrelay_destroy_player(player); /* It waits for the callbacks, which take the lock. */
  discard_buffers(source);
  return TRUE;
}

static gboolean set_flushing(GstBaseSrc* base, gboolean is_flushing) {
  FogrelaySource* source = FOGRELAY_SOURCE(base);
  GST_OBJECT_LOCK(source);
  source->is_flushing = is_flushing;
  g_cond_signal(&source->condition);
  GST_OBJECT_UNLOCK(source);
  return TRUE;
}

static gboolean start_flushing(GstBaseSrc* base) { return set_flushing(base, TRUE); }
static gboolean stop_flushing(GstBaseSrc* base) { return set_flushing(base, FALSE); }

static GstFlowReturn take_buffer(GstPushSrc* base, GstBuffer** output) {
  FogrelaySource* source = FOGRELAY_SOURCE(base);
  GST_OBJECT_LOCK(source);
  while (!source->is_flushing && g_queue_is_empty(&source->buffers)) {
    g_cond_wait(&source->condition, GST_OBJECT_GET_LOCK(source));
  }
  const GstFlowReturn result = source->is_flushing ? GST_FLOW_FLUSHING : GST_FLOW_OK;
  if (result == GST_FLOW_OK) {
    *output = g_queue_pop_head(&source->buffers);
    source->queue_size -= gst_buffer_get_size(*output);
  }
  GST_OBJECT_UNLOCK(source);
  return result;
}

static void set_property(GObject* object, guint id, const GValue* value,
                         G_GNUC_UNUSED GParamSpec* specification) {
  FogrelaySource* source = FOGRELAY_SOURCE(object);
  GST_OBJECT_LOCK(source);
  g_free(source->texts[id]);
  source->texts[id] = g_value_dup_string(value);
  const gboolean has_failed = id == token_id && source->player != NULL &&
                              fogrelay_set_token(source->player, source->texts[id]) != 0;
  GST_OBJECT_UNLOCK(source);
  if (has_failed) {
    GST_ELEMENT_WARNING(source, RESOURCE, SETTINGS, ("%s", fogrelay_get_last_error()), (NULL));
  }
}

/* Only "statistics" is readable. */
static void get_property(GObject* object, G_GNUC_UNUSED guint id, GValue* value,
                         G_GNUC_UNUSED GParamSpec* specification) {
  FogrelaySource* source = FOGRELAY_SOURCE(object);
  fogrelay_statistics statistics = {0};
  GST_OBJECT_LOCK(source);
  if (source->player != NULL) statistics = fogrelay_get_statistics(source->player);
  GST_OBJECT_UNLOCK(source);
  g_value_take_boxed(
      value, gst_structure_new("fogrelay-statistics", "played-chunk-count", G_TYPE_UINT64,
                               statistics.played_chunk_count, "skipped-chunk-count", G_TYPE_UINT64,
                               statistics.skipped_chunk_count, "fog-bytes", G_TYPE_UINT64,
                               statistics.fog_bytes, "edge-bytes", G_TYPE_UINT64,
                               statistics.edge_bytes, NULL));
}

static void finalize_source(GObject* object) {
  FogrelaySource* source = FOGRELAY_SOURCE(object);
  for (int id = 0; id < statistics_id; ++id) g_free(source->texts[id]);
  g_cond_clear(&source->condition);
  G_OBJECT_CLASS(fogrelay_source_parent_class)->finalize(object);
}

static void fogrelay_source_init(FogrelaySource* source) {
  g_cond_init(&source->condition);
  gst_base_src_set_live(GST_BASE_SRC(source), TRUE);
  gst_base_src_set_format(GST_BASE_SRC(source), GST_FORMAT_TIME);
  gst_base_src_set_do_timestamp(GST_BASE_SRC(source), TRUE);
}

static void add_text_property(GObjectClass* object_class, guint id, const char* name,
                              const char* description) {
  g_object_class_install_property(
      object_class, id, g_param_spec_string(name, name, description, NULL, G_PARAM_WRITABLE));
}

static void fogrelay_source_class_init(FogrelaySourceClass* source_class) {
  static GstStaticPadTemplate pad_template = GST_STATIC_PAD_TEMPLATE(
      "src", GST_PAD_SRC, GST_PAD_ALWAYS,
      GST_STATIC_CAPS("video/mpegts, systemstream=(boolean)true, packetsize=(int)188"));
  GObjectClass* object_class = G_OBJECT_CLASS(source_class);
  object_class->set_property = set_property;
  object_class->get_property = get_property;
  object_class->finalize = finalize_source;
  add_text_property(object_class, cluster_json_id, "cluster-json", "The content of cluster.json");
  add_text_property(object_class, token_id, "token", "The viewer token; set it again to renew it");
  add_text_property(object_class, stream_name_id, "stream-name", "Default: the first stream");
  g_object_class_install_property(
      object_class, statistics_id,
      g_param_spec_boxed("statistics", "statistics", "Counts of chunks and bytes",
                         GST_TYPE_STRUCTURE, G_PARAM_READABLE));
  gst_element_class_add_static_pad_template(GST_ELEMENT_CLASS(source_class), &pad_template);
  gst_element_class_set_static_metadata(GST_ELEMENT_CLASS(source_class), "fogrelay source",
                                        "Source/Network", "Receives a fogrelay stream", PACKAGE);
  GST_BASE_SRC_CLASS(source_class)->start = start_source;
  GST_BASE_SRC_CLASS(source_class)->stop = stop_source;
  GST_BASE_SRC_CLASS(source_class)->unlock = start_flushing;
  GST_BASE_SRC_CLASS(source_class)->unlock_stop = stop_flushing;
  GST_PUSH_SRC_CLASS(source_class)->create = take_buffer;
}

static gboolean register_element(GstPlugin* plugin) {
  return gst_element_register(plugin, "fogrelaysrc", GST_RANK_NONE, fogrelay_source_get_type());
}

GST_PLUGIN_DEFINE(GST_VERSION_MAJOR, GST_VERSION_MINOR, fogrelay, "Receives a fogrelay stream",
                  register_element, VERSION, "Apache 2.0", PACKAGE, "Unknown package origin")
