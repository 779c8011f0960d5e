// Uses the gateway as a Node program would. Run by test_gateway_clients.py:
//
//   node ioredis_client.js MODULE PORT PREFIX PASSWORD
const assert = require('assert');

const [ioredis, port, prefix, password] = process.argv.slice(2);
const Redis = require(ioredis);

async function main(redis) {
  const seat = prefix + 'seat';
  assert.strictEqual(await redis.client('GETNAME'), 'box-office');
  assert.strictEqual(await redis.set(seat, 'alice', 'EX', 600, 'NX'), 'OK');
  assert.strictEqual(await redis.set(seat, 'bob', 'NX', 'GET'), 'alice');
  assert(await redis.ttl(seat) > 0);
  assert.deepStrictEqual(await redis.mget(seat, prefix + 'absent'), ['alice', null]);
  assert.deepStrictEqual(await redis.call('RT.RANGE', seat, '', 1), [[seat, 'alice']]);
  assert.deepStrictEqual(await redis.pipeline().del(seat).exists(seat).exec(), [[null, 1], [null, 0]]);
  assert.deepStrictEqual(await redis.multi().set(seat, 1).incr(seat).getdel(seat).exec(),
    [[null, 'OK'], [null, 2], [null, '2']]);

  // Concurrent calls share the one connection.
  const keys = Array.from({length: 250}, (_, number) => prefix + (1000 + number));
  await Promise.all(keys.map(key => redis.set(key, key)));
  assert.deepStrictEqual(await Promise.all(keys.map(key => redis.get(key))), keys);
  const scanned = [];
  for await (const page of redis.scanStream({match: prefix + '*', count: 30})) scanned.push(...page);
  assert.deepStrictEqual(scanned, keys);
  console.log(await redis.quit());
}

const redis = new Redis({port, host: '127.0.0.1', password, connectionName: 'box-office'});
redis.on('error', error => { throw error; });
main(redis);
