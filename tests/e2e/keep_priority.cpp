// Preloaded into Chromium, which would otherwise reset its threads to niceness 0: the priority of
// the CPU-bound tests.
extern "C" int setpriority(int /*which*/, unsigned /*who*/, int /*niceness*/) { return 0; }
