// Sends a scan in capitals with a cursor that the gateway never made, and then looks up the keys
// named. It prints a line for each. Run by test_gateway_clients.py:
//
//   node node_failed_scan.js MODULE PORT named|nameless KEY...
const [path, port, naming, ...keys] = process.argv.slice(2);
const options = {disableClientInfo: naming == 'nameless'};
// A client that sends the scan on this many connections would go on for ever.
const MOST_CONNECTIONS = 10;

async function main() {
  const isIoredis = /ioredis\d*$/.test(path);
  const redis = isIoredis ? new (require(path))({...options, port, host: '127.0.0.1'})
                          : require(path).createClient({...options, url: `redis://127.0.0.1:${port}`});
  let connections = 0;
  redis.on('error', () => {}).on('connect', () => {
    if (++connections < MOST_CONNECTIONS) return;
    console.log('reconnects for ever');
    process.exit();
  });
  if (!isIoredis) await redis.connect();
  const scan = isIoredis ? redis.call('SCAN', '12345') : redis.scan(12345);
  console.log(await scan.then(() => 'ended', error => `threw ${error.message}`));
  for (const key of keys) console.log(await redis.get(key));
  process.exit();
}

main();
