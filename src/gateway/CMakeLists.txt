roamtree_layer(gateway USES roamtree_client roamtree_monitor absl::strings
                            OpenSSL::SSL PkgConfig::xxhash)
# It needs the kernel's own tcp.h, which conflicts with the C library's.
set_source_files_properties(segment_count.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
