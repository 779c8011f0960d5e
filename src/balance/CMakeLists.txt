# It only measures and decides. Others act on that.
roamtree_layer(balance USES roamtree_walk WITHOUT net store raft replica group TEST_SHARDS 4)
