# A program of its own, since it replaces the C library's calls that write and sync.
roamtree_layer(crash USES roamtree_store ${CMAKE_DL_LIBS} TEST_USES roamtree_simulated_disk
               TEST_SHARDS 4)
