<?php
// worker.php PORT: for each line of its input, counts a visit in one session, and prints the count.
ini_set('session.save_handler', 'redis');
ini_set('session.save_path', "tcp://127.0.0.1:$argv[1]");
ini_set('session.use_cookies', '0');
ini_set('redis.session.locking_enabled', '1');
ini_set('redis.session.lock_expire', '3600');
ini_set('redis.session.lock_retries', '1000000');

fwrite(STDOUT, "ready\n");
while (fgets(STDIN)) {
    session_id('alice');
    session_start() or exit(1);
    $visits = $_SESSION['visits'] = ($_SESSION['visits'] ?? 0) + 1;
    session_write_close();
    fwrite(STDOUT, "$visits\n");
}
