<?php
// Scans, waits for a line of input after the first page, and then looks up the keys named. Run by
// test_gateway_clients.py, which makes the rest of the scan fail:
//
//   php phpredis_failed_scan.php PORT scan|hscan PREFIX KEY...
[, $port, $command, $prefix] = $argv;
$redis = new Redis();
$redis->connect('127.0.0.1', (int)$port);
$redis->setOption(Redis::OPT_SCAN, Redis::SCAN_RETRY);
$cursor = null;
$redis->scan($cursor, $prefix . '*');
echo "first page\n";
fgets(STDIN);
try {
    if ($command == 'hscan') $redis->hScan($prefix, $cursor);
    else while ($redis->scan($cursor, $prefix . '*'));
    echo "ended\n";
} catch (RedisException $error) {
    echo "threw\n";
}
fgets(STDIN);
foreach (array_slice($argv, 4) as $key) {
    try {
        echo $redis->get($key), "\n";
    } catch (RedisException $error) {
        echo "threw\n";
    }
}
