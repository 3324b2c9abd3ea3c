/* The native methods of FogrelayPlayer.kt. */
#include <fogrelay/fogrelay.h>
#include <jni.h>
#include <stdlib.h>
#include <string.h>

#define DEFINE_METHOD(result, name, ...)                                                \
  JNIEXPORT result JNICALL Java_org_fogrelay_FogrelayPlayer_##name(JNIEnv* environment, \
                                                                   jobject object, __VA_ARGS__)

struct binding {
  fogrelay_player* player;
  JavaVM* machine;
  jobject object;
  jmethodID dispatch_notice;
};

static struct binding* get_binding(jlong handle) { return (struct binding*)(intptr_t)handle; }

static void throw_last_error(JNIEnv* environment) {
  const jclass type = (*environment)->FindClass(environment, "java/lang/IllegalArgumentException");
  char message[512] = {0}; /* ThrowNew needs modified UTF-8, and an error can quote any bytes. */
  strncpy(message, fogrelay_get_last_error(), sizeof(message) - 1);
  for (char* character = message; *character != '\0'; ++character) {
    if ((unsigned char)*character > 127) *character = '?';
  }
  (*environment)->ThrowNew(environment, type, message);
}

static jbyteArray create_array(JNIEnv* environment, const char* text) {
  const jsize size = (jsize)strlen(text);
  const jbyteArray array = (*environment)->NewByteArray(environment, size);
  if (array != NULL) (*environment)->SetByteArrayRegion(environment, array, 0, size, (jbyte*)text);
  return array;
}

/* Notices are rare, so the player's thread is attached only for each call. */
static void handle_notice(void* user_data, const char* name, const char* message,
                          const char* detail) {
  const struct binding* binding = user_data;
  JNIEnv* environment = NULL;
  if ((*binding->machine)->AttachCurrentThread(binding->machine, (void*)&environment, NULL) != 0) {
    return;
  }
  (*environment)
      ->CallVoidMethod(environment, binding->object, binding->dispatch_notice,
                       create_array(environment, name), create_array(environment, message),
                       create_array(environment, detail));
  /* It passes a pending exception to the handler of uncaught ones. */
  (*binding->machine)->DetachCurrentThread(binding->machine);
}

static void destroy_binding(JNIEnv* environment, struct binding* binding) {
  fogrelay_destroy_player(binding->player);
  (*environment)->DeleteGlobalRef(environment, binding->object);
  free(binding);
}

DEFINE_METHOD(jlong, startPlayer, jstring cluster_json, jstring token, jstring stream_name,
              jstring cdn_url, jint max_bitrate_kbps, jboolean is_edge_only) {
  const jstring strings[] = {cluster_json, token, stream_name, cdn_url};
  const char* texts[4];
  for (int index = 0; index < 4; ++index) {
    texts[index] = (*environment)->GetStringUTFChars(environment, strings[index], NULL);
  }
  struct binding* binding = calloc(1, sizeof(*binding));
  if (binding == NULL) (*environment)->FatalError(environment, "cannot allocate a binding");
  (*environment)->GetJavaVM(environment, &binding->machine);
  binding->object = (*environment)->NewGlobalRef(environment, object);
  binding->dispatch_notice =
      (*environment)
          ->GetMethodID(environment, (*environment)->GetObjectClass(environment, object),
                        "dispatchNotice", "([B[B[B)V");
  binding->player = fogrelay_start_player(
      &(fogrelay_options){.struct_size = sizeof(fogrelay_options),
                          .cluster_json = texts[0],
                          .token = texts[1],
                          .stream_name = texts[2],
                          .cdn_url = texts[3],
                          .max_bitrate_kbps = (uint32_t)max_bitrate_kbps,
                          .is_edge_only = is_edge_only,
                          .callbacks = {.user_data = binding, .handle_notice = handle_notice}});
  for (int index = 0; index < 4; ++index) {
    (*environment)->ReleaseStringUTFChars(environment, strings[index], texts[index]);
  }
  if (binding->player != NULL) return (jlong)(intptr_t)binding;
  destroy_binding(environment, binding);
  throw_last_error(environment);
  return 0;
}

DEFINE_METHOD(jstring, getUrl, jlong handle) {
  return (*environment)->NewStringUTF(environment, fogrelay_get_url(get_binding(handle)->player));
}

DEFINE_METHOD(void, setToken, jlong handle, jstring token) {
  const char* text = (*environment)->GetStringUTFChars(environment, token, NULL);
  const int result = fogrelay_set_token(get_binding(handle)->player, text);
  (*environment)->ReleaseStringUTFChars(environment, token, text);
  if (result != 0) throw_last_error(environment);
}

DEFINE_METHOD(void, setMaxBitrate, jlong handle, jint kbps) {
  if (fogrelay_set_max_bitrate(get_binding(handle)->player, (uint32_t)kbps) != 0) {
    throw_last_error(environment);
  }
}

DEFINE_METHOD(jlongArray, getStatistics, jlong handle) {
  const fogrelay_statistics statistics = fogrelay_get_statistics(get_binding(handle)->player);
  const jlong values[] = {(jlong)statistics.played_chunk_count,
                          (jlong)statistics.skipped_chunk_count, (jlong)statistics.fog_bytes,
                          (jlong)statistics.edge_bytes, statistics.delay_microseconds};
  const jlongArray array = (*environment)->NewLongArray(environment, 5);
  if (array != NULL) (*environment)->SetLongArrayRegion(environment, array, 0, 5, values);
  return array;
}

DEFINE_METHOD(void, destroyPlayer, jlong handle) {
  destroy_binding(environment, get_binding(handle));
}
