<?php
// phpredis's Redis class, but one that never takes a late reply for the next command's. It needs PHP 8.1.
//
//   require 'Roamtree/Redis.php';
//   $redis = new Roamtree\Redis();
//
// phpredis can lose its place among the replies, and keep the connection:
//
// - If its read timeout passes in rawCommand(), scan() or ping(), or while it sends its password again
//   on a new connection, it throws.
// - If it cannot send all of a command or a pipeline, it returns `false`.
// - If it connects again inside a pipeline's exec(), it returns the last reply as the list of all.
//
// This class throws in each case. It closes the connection after any exception, and sends no command
// until that has succeeded. phpredis then opens another.

namespace Roamtree;

// Returns the source of a method that passes its call to `guarded`. The methods are made from
// phpredis's own, because their number and their types differ between its versions.
function overrideOf(\ReflectionMethod $method): string
{
    $parameters = '';
    foreach ($method->getParameters() as $parameter) {
        if (!$parameter->isPassedByReference()) continue;
        // A scan's cursor, which may follow a key.
        $parameters = $parameter->getPosition() == 0 ? '&$cursor, ' : '$key, &$cursor, ';
    }
    $type = $method->hasReturnType() ? ": {$method->getReturnType()}" : '';
    return "public function $method->name($parameters...\$rest)$type
            { return \$this->guarded('$method->name', [$parameters...\$rest]); }";
}

// Of the methods that are left out, none reads a reply to a command of the program's.
eval('trait RoamtreeGuardedMethods {' . implode(array_map(overrideOf(...), array_filter(
    (new \ReflectionClass(\Redis::class))->getMethods(\ReflectionMethod::IS_PUBLIC),
    fn($method) => !preg_match('/^_|^close$|Option$|LastError$|Bytes$|^getMode$/', $method->name)
))) . '}');

class Redis extends \Redis
{
    use \RoamtreeGuardedMethods;

    private bool $mayBeOutOfStep = false;
    private bool $mustSelect = false;
    // A pipeline begins with an ECHO of this, whose reply shows that the others are in their places.
    private ?string $firstReply = null;

    private function guarded(string $method, array $arguments): mixed
    {
        // These replace the connection.
        if (in_array($method, ['connect', 'pconnect', 'open', 'popen'])) {
            $this->mayBeOutOfStep = $this->mustSelect = false;
            return parent::$method(...$arguments);
        }
        if ($this->mayBeOutOfStep && !$this->tryToClose()) {
            throw new \RedisException('The gateway has not answered since an earlier command failed');
        }
        try {
            // After a close, phpredis is in database 0, whichever it had selected.
            if ($this->mustSelect && $method != 'select' && ($database = parent::getDbNum())) {
                $this->send('select', [$database]) || throw new \RedisException("There is no database $database");
            }
            $this->mustSelect = false;
            if ($method == 'pipeline' || ($method == 'multi' && current($arguments) == self::PIPELINE)) {
                return $this->beginPipeline();
            }
            return $method == 'exec' ? $this->execute() : $this->send($method, $arguments);
        } catch (\RedisException $error) {
            $this->mustSelect = true;
            $this->tryToClose();
            throw $error;
        }
    }

    // Calls phpredis's method, and throws if a write has failed. PHP tells of that only by a notice,
    // and of a timeout over TLS not at all.
    private function send(string $method, array $arguments): mixed
    {
        $failure = null;
        $handler = set_error_handler(function (int $level, string $text, mixed ...$place) use (&$failure, &$handler): mixed {
            if (!preg_match('/send of \d+ bytes failed|SSL/i', $text)) return $handler ? $handler($level, $text, ...$place) : false;
            $failure = $text;
            return true;
        });
        $began = hrtime(true);
        try {
            $result = parent::$method(...$arguments);
        } finally {
            restore_error_handler();
        }
        if ($failure) throw new \RedisException($failure);
        if ($result !== false) return $result;
        $timeout = parent::getOption(self::OPT_READ_TIMEOUT) ?: (float)ini_get('default_socket_timeout');
        if ($timeout > 0 && (hrtime(true) - $began) / 1e9 >= $timeout) throw new \RedisException('A write has timed out');
        return false;
    }

    private function beginPipeline(): mixed
    {
        if (parent::getMode() != self::ATOMIC) return parent::pipeline();
        $this->firstReply = bin2hex(random_bytes(8));
        // If the connection has ended while it was idle, phpredis opens another now.
        $this->send('rawCommand', ['ECHO', '']);
        parent::pipeline();
        return parent::rawCommand('ECHO', $this->firstReply);
    }

    private function execute(): mixed
    {
        $isPipeline = parent::getMode() == self::PIPELINE;
        $replies = $this->send('exec', []);
        // Inside a pipeline, the exec() of a multi() only adds a command.
        if (!$isPipeline || $replies === $this) return $replies;
        if (is_array($replies) && array_shift($replies) === $this->firstReply) return $replies;
        throw new \RedisException('The connection failed during a pipeline, whose commands may have run');
    }

    // This can fail, since phpredis first connects and sends its password if it had not done so.
    private function tryToClose(): bool
    {
        try {
            $this->mayBeOutOfStep = !parent::close();
        } catch (\RedisException) {
            $this->mayBeOutOfStep = true;
        }
        return !$this->mayBeOutOfStep;
    }
}
