<?php
// Prints the keys that begin with a prefix, by the loop in phpredis's own documentation. Run by
// test_gateway_clients.py:
//
//   php phpredis_client.php PORT PREFIX
[, $port, $prefix] = $argv;
$redis = new Redis();
$redis->connect('127.0.0.1', (int)$port);
$redis->setOption(Redis::OPT_SCAN, Redis::SCAN_RETRY);
$cursor = null;
while ($keys = $redis->scan($cursor, $prefix . '*')) {
    foreach ($keys as $key) echo $key, "\n";
}
