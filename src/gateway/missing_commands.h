// The errors for commands that the gateway lacks. Those that Redis has are UNSUPPORTED. Others get
// ERR, as from Redis, since clients find out by that error what a server cannot do.
#pragma once

#include <string_view>

#include "gateway/arguments.h"

namespace roamtree::gateway {

// At an error in reply to one of these, phpredis returns `false` and does not throw.
inline constexpr std::string_view kMissingWithSilentErrors =
    " blpop brpop bzpopmax bzpopmin geohash hgetall hkeys hmget hvals lrange psubscribe sdiff"
    " sinter smembers spop srandmember subscribe sunion time xclaim xinfo xrange xread"
    " xreadgroup xrevrange zpopmax zpopmin zrange zrangebylex zrangebyscore zrevrange"
    " zrevrangebylex zrevrangebyscore ";

Rejection unknown_command(std::string_view name);
Rejection unknown_subcommand(std::string_view command, std::string_view name,
                             std::string_view advice);

}  // namespace roamtree::gateway
