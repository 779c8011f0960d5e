# Every replica must apply the same, so nothing here may reach the network, the disk or Raft.
roamtree_layer(group USES roamtree_walk OpenSSL::Crypto WITHOUT net store raft replica balance client)
# It has a copy of xxHash of its own.
set_source_files_properties(fingerprint.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
