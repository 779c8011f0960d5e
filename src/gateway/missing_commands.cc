#include "gateway/missing_commands.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace roamtree::gateway {
namespace {

// The rest of what COMMAND LIST gives in Redis 7.0, and some later additions.
constexpr std::string_view kCommandsOfRedis =
    " acl asking bgrewriteaof bgsave bitcount bitfield bitfield_ro bitop bitpos blmove blmpop"
    " blpop brpop brpoplpush bzmpop bzpopmax bzpopmin cluster copy dbsize debug delex digest"
    " dump failover fcall fcall_ro flushall flushdb function geoadd geodist geohash geopos"
    " georadius georadius_ro georadiusbymember georadiusbymember_ro geosearch geosearchstore"
    " getbit getrange hdel hexists hexpire hexpireat hexpiretime hget hgetall hgetdel hgetex"
    " hincrby hincrbyfloat hkeys hlen hmget hmset hpersist hpexpire hpexpireat hpexpiretime"
    " hpttl hrandfield hscan hset hsetex hsetnx hstrlen httl hvals keys lastsave latency lcs"
    " lindex linsert llen lmove lmpop lolwut lpop lpos lpush lpushx lrange lrem lset ltrim"
    " memory migrate module monitor move msetex object pfadd pfcount pfdebug pfmerge pfselftest"
    " psubscribe psync publish pubsub punsubscribe randomkey readonly readwrite rename renamenx"
    " replconf replicaof reset restore restore-asking role rpop rpoplpush rpush rpushx sadd save"
    " scard sdiff sdiffstore setbit setrange shutdown sinter sintercard sinterstore sismember"
    " slaveof slowlog smembers smismember smove sort sort_ro spop spublish srandmember srem"
    " sscan ssubscribe subscribe substr sunion sunionstore sunsubscribe swapdb sync time touch"
    " unsubscribe wait waitaof xack xackdel xadd xautoclaim xclaim xdel xdelex xgroup xinfo xlen"
    " xpending xrange xread xreadgroup xrevrange xsetid xtrim zadd zcard zcount zdiff zdiffstore"
    " zincrby zinter zintercard zinterstore zlexcount zmpop zmscore zpopmax zpopmin zrandmember"
    " zrange zrangebylex zrangebyscore zrangestore zrank zrem zremrangebylex zremrangebyrank"
    " zremrangebyscore zrevrange zrevrangebylex zrevrangebyscore zrevrank zscan zscore zunion"
    " zunionstore ";
constexpr std::string_view kSubcommandsOfRedis =
    " client|caching client|getredir client|help client|info client|kill client|list"
    " client|no-evict client|no-touch client|pause client|reply client|tracking"
    " client|trackinginfo client|unblock client|unpause command|getkeys"
    " command|getkeysandflags command|help config|help config|resetstat config|rewrite"
    " config|set ";

struct Advice {
  // With a space on either side of each.
  std::string_view commands;
  std::string_view instead;
};

constexpr auto kAdvice = std::to_array<Advice>({
    {" rename renamenx copy getrange setrange fcall ", "use a script, with EVAL"},
    {" keys dbsize randomkey ", "use SCAN or RT.RANGE"},
});

}  // namespace

Rejection unknown_command(std::string_view name) {
  const auto* advice = std::ranges::find_if(
      kAdvice, [&](const Advice& each) { return is_among(name, each.commands); });
  const std::string text =
      fmt::format("unknown command {} in roamtree: {}", quoted(name),
                  advice != kAdvice.end() ? advice->instead : "COMMAND LIST has all");
  // The commands of Redis's modules, such as JSON.SET, have a dot.
  const bool is_of_redis =
      is_among(name, kCommandsOfRedis) || name.find('.') != std::string_view::npos;
  return is_of_redis ? unsupported(text) : Rejection("ERR " + text);
}

Rejection unknown_subcommand(std::string_view command, std::string_view name,
                             std::string_view advice) {
  const std::string text = fmt::format("unknown subcommand {}: {}", quoted(name), advice);
  const bool is_of_redis = is_among(fmt::format("{}|{}", command, name), kSubcommandsOfRedis);
  return is_of_redis ? unsupported(text) : Rejection("ERR " + text);
}

}  // namespace roamtree::gateway
