// worker.js PORT: does the action that each line of its input names, and prints a number for it.
const Redis = require('ioredis5');
const Redlock = require('redlock');
const {RateLimiterRedis} = require('rate-limiter-flexible');
const {RedisStore} = require('connect-redis');

const client = new Redis(Number(process.argv[2]), '127.0.0.1');
const redlock = new Redlock([client], {retryCount: 0});
// Otherwise an error would pass for a lock that is taken.
redlock.on('clientError', (error) => { console.error(error); process.exit(1); });
const limiter = new RateLimiterRedis({storeClient: client, points: 5, duration: 3600});
const sessions = new RedisStore({client});
const store = (method, ...rest) => require('util').promisify(sessions[method]).call(sessions, ...rest);
const session = (hours) => ({seat: 12, cookie: {expires: new Date(Date.now() + hours * 3600000)}});

let lock;
const actions = {
  lock: () => redlock.lock('seat', 3600000).then((taken) => Boolean(lock = taken), () => false),
  extend: () => lock.extend(7200000).then(() => true),
  unlock: () => lock.unlock().then(() => true),
  hit: () => limiter.consume('alice').then(() => true, (no) => no instanceof Error && Promise.reject(no)),
  hits: async () => (await limiter.get('alice')).consumedPoints,
  login: () => store('set', 'alice', session(1)).then(() => true),
  visit: async () => {
    await store('touch', 'alice', session(2));
    return (await store('get', 'alice'))?.seat ?? 0;
  },
  logout: () => store('destroy', 'alice').then(() => true),
};

(async () => {
  await client.echo('connected');
  console.log('ready');
  for await (const line of require('readline').createInterface({input: process.stdin})) {
    console.log(String(Number(await actions[line]())));
  }
  client.disconnect();
})();
