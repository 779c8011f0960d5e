roamtree_layer(net USES roamtree_flow OpenSSL::SSL)
# The resolver's system header defines DELETE as a macro.
set_source_files_properties(resolver.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
