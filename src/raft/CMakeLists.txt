roamtree_layer(raft USES roamtree_base roamtree_proto WITHOUT net store routing walk balance client
               TEST_SHARDS 6 TEST_USES roamtree_raft_testing)

if(ROAMTREE_TESTS)
  add_library(roamtree_raft_testing STATIC testing/group.cc testing/safety_checker.cc testing/server.cc)
  target_link_libraries(roamtree_raft_testing PUBLIC roamtree_raft)
endif()
