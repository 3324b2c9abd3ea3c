# shellcheck shell=bash
# Appends to the array `options` the CMake options that compile for the Zig target $1. Further
# arguments are compiler options. Debian 12 lacks Zig, so this installs it from conda-forge.
select_zig() {
  local prefix=$PWD/build/zig IFS=';'
  local zig=$prefix/bin/zig
  [[ -x $zig ]] || micromamba create -q -y -p "$prefix" -c conda-forge zig=0.14.1
  export ZIG_GLOBAL_CACHE_DIR=$PWD/build/zig-cache ZIG_LOCAL_CACHE_DIR=$PWD/build/zig-cache
  printf '#!/bin/sh\nexec "%s" ar "$@"\n' "$zig" >"$prefix/ar"
  chmod +x "$prefix/ar"
  options+=("-DCMAKE_C_COMPILER=$zig;cc;-target;$*" "-DCMAKE_CXX_COMPILER=$zig;c++;-target;$*"
    "-DCMAKE_AR=$prefix/ar" -DCMAKE_RANLIB=/bin/true -DCMAKE_INSTALL_NAME_TOOL=/bin/true
    -DCMAKE_DISABLE_PRECOMPILE_HEADERS=ON)
}
