<?php
// phpredis's Redis class, but one that never takes a late reply for the next command's. It needs PHP 8.1.
//
//   require 'Roamtree/Redis.php';
//   $redis = new Roamtree\Redis();
//
// If its read timeout passes in rawCommand(), scan() or ping(), or while it sends its password again
// on a new connection, phpredis throws but keeps the connection. Each later command would then get
// the reply to the one before. So this class closes the connection after any exception, and sends no
// command until that has succeeded. phpredis then opens another.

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

    private function guarded(string $method, array $arguments): mixed
    {
        // These replace the connection.
        if (in_array($method, ['connect', 'pconnect', 'open', 'popen'])) $this->mayBeOutOfStep = false;
        if ($this->mayBeOutOfStep && !$this->tryToClose()) {
            throw new \RedisException('The gateway has not answered since an earlier command failed');
        }
        try {
            return parent::$method(...$arguments);
        } catch (\RedisException $error) {
            $this->tryToClose();
            throw $error;
        }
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
