roamtree_layer(gateway USES roamtree_client roamtree_monitor absl::strings absl::str_format
                            OpenSSL::SSL PkgConfig::xxhash ${lua_library})
