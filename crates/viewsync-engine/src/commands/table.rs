//! The one table of commands.

use super::Route::{self, Channel, Connection, EachKey, EveryGroup, OneGroup};
use super::algebra::Operation::{Difference, Intersection, Union};
use super::arguments::End::{Back, Front};
use super::blocking::Blocking::{self, CountedPop, Move, Pop, Read};
use super::expiry::{MILLISECONDS, SECONDS, UNIX_MILLISECONDS, UNIX_SECONDS};
use super::ranges::By::{Name, Rank, Score};
use super::streams::{claims, entries, groups, info, reading};
use super::{
    Command, Handler, MovableKeys, algebra, bits, blocking, counters, dump, expiry, hashes, keys,
    lists, pops, ranges, sampling, scan, scripts, server, sets, sorted, strings,
};
use crate::data::Kind::{Hash, List, Set, Sorted};
use crate::data::Member;
use crate::format::effects::NO_EVENT;
use crate::script::Access::{OnlyReads, Writes};

/// Every command that the engine knows.
#[rustfmt::skip]
pub static COMMANDS: &[Command] = &[
    // Strings
    reads("get", 2, strings::get)
        .help("key", "Returns a string"),
    reads("mget", -2, strings::mget).all_keys().route(EachKey)
        .help("key [key ...]", "Returns several strings"),
    reads("strlen", 2, strings::strlen)
        .help("key", "Returns a string's length"),
    reads("digest", 2, strings::digest)
        .help("key", "Returns a string's digest, for IFDEQ and IFDNE"),
    reads("getrange", 4, strings::getrange)
        .help("key start end", "Returns part of a string"),
    reads("substr", 4, strings::getrange)
        .help("key start end", "Returns part of a string"),
    writes("set", -3, strings::set)
        .help("key value [NX|XX|IFEQ old|IFNE old|IFDEQ digest|IFDNE digest] [GET] [EX s|PX ms|EXAT s|PXAT ms|KEEPTTL]", "Sets a string"),
    writes("setnx", 3, strings::msetnx)
        .help("key value", "Sets a string unless the key exists"),
    writes("setex", 4, |call, words| strings::setex(call, words, SECONDS))
        .help("key seconds value", "Sets a string and its expiry"),
    writes("psetex", 4, |call, words| strings::setex(call, words, MILLISECONDS))
        .help("key milliseconds value", "Sets a string and its expiry"),
    writes("mset", -3, strings::mset).keys_at(1, -1, 2)
        .help("key value [key value ...]", "Sets several strings"),
    writes("msetnx", -3, strings::msetnx).keys_at(1, -1, 2)
        .help("key value [key value ...]", "Sets several strings, or none if any key exists"),
    writes("msetex", -4, strings::msetex).counted_keys_every(1, 2)
        .help("numkeys key value [key value ...] [NX|XX] [EX s|PX ms|EXAT s|PXAT ms|KEEPTTL]", "Sets several strings and their expiry"),
    writes("getset", 3, strings::getset)
        .help("key value", "Sets a string, and returns the old one"),
    writes("getdel", 2, strings::getdel)
        .help("key", "Returns a string, and deletes it"),
    writes("getex", -2, strings::getex)
        .help("key [EX s|PX ms|EXAT s|PXAT ms|PERSIST]", "Returns a string, and sets its expiry"),
    writes("delex", -2, strings::delex)
        .help("key [IFEQ value|IFNE value|IFDEQ digest|IFDNE digest]", "Deletes a string, depending on its value"),
    writes("append", 3, strings::append).event("append")
        .help("key value", "Adds to the end of a string"),
    writes("setrange", 4, strings::setrange).event("setrange")
        .help("key offset value", "Overwrites part of a string"),
    writes("incr", 2, |call, words| counters::add(call, words, 1)).event("incrby")
        .help("key", "Adds one to a number"),
    writes("decr", 2, |call, words| counters::add(call, words, -1)).event("incrby")
        .help("key", "Takes one from a number"),
    writes("incrby", 3, counters::incrby).event("incrby")
        .help("key amount", "Adds to a number"),
    writes("decrby", 3, counters::decrby).event("incrby")
        .help("key amount", "Takes from a number"),
    writes("incrbyfloat", 3, counters::incrbyfloat).event("incrbyfloat")
        .help("key amount", "Adds a fraction to a number"),
    reads("getbit", 3, bits::getbit)
        .help("key offset", "Returns one bit of a string"),
    reads("bitcount", -2, bits::bitcount)
        .help("key [start end [BYTE|BIT]]", "Counts the bits that are set"),
    writes("setbit", 4, bits::setbit).event("setbit")
        .help("key offset 0|1", "Sets one bit of a string, and returns the old one"),

    // Keys and expiry
    reads("exists", -2, keys::exists).all_keys().route(EachKey)
        .help("key [key ...]", "Counts the keys that exist"),
    reads("touch", -2, keys::exists).all_keys()
        .help("key [key ...]", "Counts the keys that exist"),
    reads("type", 2, keys::type_of)
        .help("key", "Returns a key's type"),
    writes("del", -2, keys::del).all_keys().route(EachKey)
        .help("key [key ...]", "Deletes keys, and counts them"),
    writes("unlink", -2, keys::del).all_keys()
        .help("key [key ...]", "Deletes keys, and counts them"),
    writes("rename", 3, keys::rename).keys_at(1, 2, 1)
        .help("key newkey", "Renames a key"),
    writes("renamenx", 3, keys::renamenx).keys_at(1, 2, 1)
        .help("key newkey", "Renames a key unless the new one exists"),
    writes("copy", -3, keys::copy).keys_at(1, 2, 1)
        .help("source destination [REPLACE]", "Copies a key"),
    reads("dump", 2, dump::dump)
        .help("key", "Returns a key's value in Redis's RDB format"),
    reads("dumppage", 3, dump::dumppage)
        .help("key rank", "Returns part of a key's value, for viewsync-cache export"),
    reads("memory", -2, keys::memory).keys_at(2, 2, 1)
        .help("USAGE key [SAMPLES count]", "Returns what a key counts against its group's limit"),
    writes("restore", -4, dump::restore)
        .help("key ttl payload [REPLACE] [ABSTTL] [IDLETIME s] [FREQ n]", "Makes a key from what DUMP gave"),
    reads("ttl", 2, |call, words| expiry::ttl(call, words, SECONDS))
        .help("key", "Returns the seconds until a key expires"),
    reads("pttl", 2, |call, words| expiry::ttl(call, words, MILLISECONDS))
        .help("key", "Returns the milliseconds until a key expires"),
    reads("expiretime", 2, |call, words| expiry::ttl(call, words, UNIX_SECONDS))
        .help("key", "Returns when a key expires, in seconds"),
    reads("pexpiretime", 2, |call, words| expiry::ttl(call, words, UNIX_MILLISECONDS))
        .help("key", "Returns when a key expires, in milliseconds"),
    writes("expire", -3, |call, words| expiry::expire(call, words, SECONDS))
        .help("key seconds [NX|XX|GT|LT]", "Sets a key's expiry"),
    writes("pexpire", -3, |call, words| expiry::expire(call, words, MILLISECONDS))
        .help("key milliseconds [NX|XX|GT|LT]", "Sets a key's expiry"),
    writes("expireat", -3, |call, words| expiry::expire(call, words, UNIX_SECONDS))
        .help("key unix-seconds [NX|XX|GT|LT]", "Sets when a key expires"),
    writes("pexpireat", -3, |call, words| expiry::expire(call, words, UNIX_MILLISECONDS))
        .help("key unix-milliseconds [NX|XX|GT|LT]", "Sets when a key expires"),
    writes("persist", 2, expiry::persist)
        .help("key", "Removes a key's expiry"),

    // All keys
    reads("scan", -2, scan::scan).no_keys(EveryGroup)
        .help("cursor [MATCH pattern] [COUNT count] [TYPE type]", "Lists keys, a few at a time"),
    reads("keys", 2, scan::keys).no_keys(EveryGroup)
        .help("pattern", "Lists the keys that match"),
    reads("dbsize", 1, keys::dbsize).no_keys(EveryGroup)
        .help("", "Counts the keys"),
    reads("randomkey", 1, sampling::randomkey).no_keys(EveryGroup)
        .help("", "Returns any key"),
    writes("flushdb", -1, keys::flush).no_keys(EveryGroup)
        .help("[ASYNC|SYNC]", "Deletes every key"),
    writes("flushall", -1, keys::flush).no_keys(EveryGroup)
        .help("[ASYNC|SYNC]", "Deletes every key"),
    writes("voidstamps", 1, keys::void_stamps).no_keys(EveryGroup)
        .help("", "Voids every reply to KEYSTAMP so far, for viewsync-cache import"),
    writes("putback", -4, super::putting_back::refuse)
        .help("key command argument [argument ...]", "Undoes a pop whose client has gone, for servers only"),

    // Hashes
    reads("hget", 3, hashes::hget)
        .help("key field", "Returns a field's value"),
    reads("hmget", -3, hashes::hmget)
        .help("key field [field ...]", "Returns several fields' values"),
    reads("hexists", 3, |call, words| keys::contains(call, words, Hash))
        .help("key field", "Says whether a field exists"),
    reads("hstrlen", 3, hashes::hstrlen)
        .help("key field", "Returns the length of a field's value"),
    reads("hlen", 2, |call, words| keys::len(call, words, Hash))
        .help("key", "Counts the fields"),
    reads("hkeys", 2, |call, words| hashes::list(call, words, Member::name))
        .help("key", "Lists the fields"),
    reads("hvals", 2, |call, words| hashes::list(call, words, Member::value))
        .help("key", "Lists the values"),
    reads("hgetall", 2, hashes::hgetall)
        .help("key", "Lists the fields with their values"),
    reads("hrandfield", -2, |call, words| sampling::sample(call, words, Hash))
        .help("key [count [WITHVALUES]]", "Returns fields at random"),
    reads("hscan", -3, |call, words| scan::members(call, words, Hash))
        .help("key cursor [MATCH pattern] [COUNT count] [NOVALUES]", "Lists fields, a few at a time"),
    writes("hset", -4, hashes::hset).event("hset")
        .help("key field value [field value ...]", "Sets fields, and counts the new ones"),
    writes("hmset", -4, hashes::hmset).event("hset")
        .help("key field value [field value ...]", "Sets fields"),
    writes("hsetnx", 4, hashes::hsetnx).event("hset")
        .help("key field value", "Sets a field unless it exists"),
    writes("hdel", -3, |call, words| keys::remove(call, words, Hash)).event("hdel")
        .help("key field [field ...]", "Deletes fields"),
    writes("hgetdel", -5, hashes::hgetdel).event("hdel")
        .help("key FIELDS numfields field [field ...]", "Returns fields' values, and deletes them"),
    writes("hincrby", 4, counters::hincrby).event("hincrby")
        .help("key field amount", "Adds to a field"),
    writes("hincrbyfloat", 4, counters::hincrbyfloat).event("hincrbyfloat")
        .help("key field amount", "Adds a fraction to a field"),

    // Sets
    reads("scard", 2, |call, words| keys::len(call, words, Set))
        .help("key", "Counts the members"),
    reads("sismember", 3, |call, words| keys::contains(call, words, Set))
        .help("key member", "Says whether something is a member"),
    reads("smismember", -3, sets::smismember)
        .help("key member [member ...]", "Says which of these are members"),
    reads("smembers", 2, sets::smembers)
        .help("key", "Lists the members"),
    reads("srandmember", -2, |call, words| sampling::sample(call, words, Set))
        .help("key [count]", "Returns members at random"),
    reads("sscan", -3, |call, words| scan::members(call, words, Set))
        .help("key cursor [MATCH pattern] [COUNT count]", "Lists members, a few at a time"),
    reads("sinter", -2, |call, words| algebra::of_sets(call, words, Intersection)).all_keys()
        .help("key [key ...]", "Returns an intersection"),
    reads("sunion", -2, |call, words| algebra::of_sets(call, words, Union)).all_keys()
        .help("key [key ...]", "Returns a union"),
    reads("sdiff", -2, |call, words| algebra::of_sets(call, words, Difference)).all_keys()
        .help("key [key ...]", "Returns a difference"),
    reads("sintercard", -3, algebra::sintercard).counted_keys(1)
        .help("numkeys key [key ...] [LIMIT limit]", "Counts an intersection"),
    writes("sadd", -3, sets::sadd).event("sadd")
        .help("key member [member ...]", "Adds members"),
    writes("srem", -3, |call, words| keys::remove(call, words, Set)).event("srem")
        .help("key member [member ...]", "Removes members"),
    writes("spop", -2, sampling::spop).event("spop")
        .help("key [count]", "Removes and returns members at random"),
    writes("smove", 4, sets::smove).keys_at(1, 2, 1).event("srem")
        .help("source destination member", "Moves a member to another set"),
    writes("sinterstore", -3, |call, words| algebra::store_set(call, words, Intersection)).all_keys().event("sinterstore")
        .help("destination key [key ...]", "Stores an intersection"),
    writes("sunionstore", -3, |call, words| algebra::store_set(call, words, Union)).all_keys().event("sunionstore")
        .help("destination key [key ...]", "Stores a union"),
    writes("sdiffstore", -3, |call, words| algebra::store_set(call, words, Difference)).all_keys().event("sdiffstore")
        .help("destination key [key ...]", "Stores a difference"),

    // Sorted sets
    reads("zcard", 2, |call, words| keys::len(call, words, Sorted))
        .help("key", "Counts the members"),
    reads("zscore", 3, sorted::zscore)
        .help("key member", "Returns a member's score"),
    reads("zmscore", -3, sorted::zmscore)
        .help("key member [member ...]", "Returns several members' scores"),
    reads("zrank", -3, |call, words| sorted::rank(call, words, Front))
        .help("key member [WITHSCORE]", "Counts the members below one"),
    reads("zrevrank", -3, |call, words| sorted::rank(call, words, Back))
        .help("key member [WITHSCORE]", "Counts the members above one"),
    reads("zcount", 4, |call, words| ranges::count(call, words, Score))
        .help("key min max", "Counts the members between two scores"),
    reads("zlexcount", 4, |call, words| ranges::count(call, words, Name))
        .help("key min max", "Counts the members between two names"),
    reads("zrange", -4, |call, words| ranges::list(call, words, None))
        .help("key start stop [BYSCORE|BYLEX] [REV] [LIMIT offset count] [WITHSCORES]", "Lists a range of members"),
    reads("zrevrange", -4, |call, words| ranges::list(call, words, Some((Rank, Back))))
        .help("key start stop [WITHSCORES]", "Lists by rank, highest first"),
    reads("zrangebyscore", -4, |call, words| ranges::list(call, words, Some((Score, Front))))
        .help("key min max [WITHSCORES] [LIMIT offset count]", "Lists by score"),
    reads("zrevrangebyscore", -4, |call, words| ranges::list(call, words, Some((Score, Back))))
        .help("key max min [WITHSCORES] [LIMIT offset count]", "Lists by score, highest first"),
    reads("zrangebylex", -4, |call, words| ranges::list(call, words, Some((Name, Front))))
        .help("key min max [LIMIT offset count]", "Lists by name"),
    reads("zrevrangebylex", -4, |call, words| ranges::list(call, words, Some((Name, Back))))
        .help("key max min [LIMIT offset count]", "Lists by name, last first"),
    reads("zrandmember", -2, |call, words| sampling::sample(call, words, Sorted))
        .help("key [count [WITHSCORES]]", "Returns members at random"),
    reads("zscan", -3, |call, words| scan::members(call, words, Sorted))
        .help("key cursor [MATCH pattern] [COUNT count]", "Lists members, a few at a time"),
    reads("zinter", -3, |call, words| algebra::of_sorted(call, words, Intersection)).counted_keys(1)
        .help("numkeys key [key ...] [WEIGHTS weight ...] [AGGREGATE SUM|MIN|MAX|COUNT] [WITHSCORES]", "Returns an intersection"),
    reads("zunion", -3, |call, words| algebra::of_sorted(call, words, Union)).counted_keys(1)
        .help("numkeys key [key ...] [WEIGHTS weight ...] [AGGREGATE SUM|MIN|MAX|COUNT] [WITHSCORES]", "Returns a union"),
    reads("zdiff", -3, |call, words| algebra::of_sorted(call, words, Difference)).counted_keys(1)
        .help("numkeys key [key ...] [WITHSCORES]", "Returns a difference"),
    reads("zintercard", -3, algebra::zintercard).counted_keys(1)
        .help("numkeys key [key ...] [LIMIT limit]", "Counts an intersection"),
    writes("zadd", -4, sorted::zadd).event("zadd")
        .help("key [NX|XX] [GT|LT] [CH] [INCR] score member [score member ...]", "Adds members, or sets their scores"),
    writes("zincrby", 4, sorted::zincrby)
        .help("key amount member", "Adds to a member's score"),
    writes("zrem", -3, |call, words| keys::remove(call, words, Sorted)).event("zrem")
        .help("key member [member ...]", "Removes members"),
    writes("zremrangebyrank", 4, |call, words| ranges::remove(call, words, Rank)).event("zremrangebyrank")
        .help("key start stop", "Removes the members between two ranks"),
    writes("zremrangebyscore", 4, |call, words| ranges::remove(call, words, Score)).event("zremrangebyscore")
        .help("key min max", "Removes the members between two scores"),
    writes("zremrangebylex", 4, |call, words| ranges::remove(call, words, Name)).event("zremrangebylex")
        .help("key min max", "Removes the members between two names"),
    writes("zpopmin", -2, |call, words| pops::zpop(call, words, Front))
        .help("key [count]", "Removes and returns the lowest members"),
    writes("zpopmax", -2, |call, words| pops::zpop(call, words, Back))
        .help("key [count]", "Removes and returns the highest members"),
    writes("zmpop", -4, |call, words| pops::mpop(call, words, Sorted)).counted_keys(1)
        .help("numkeys key [key ...] MIN|MAX [COUNT count]", "Pops from the first sorted set that exists"),
    writes("zrangestore", -5, ranges::zrangestore).keys_at(1, 2, 1).event("zrangestore")
        .help("destination key start stop [BYSCORE|BYLEX] [REV] [LIMIT offset count]", "Stores a range of members"),
    writes("zinterstore", -4, |call, words| algebra::store_sorted(call, words, Intersection)).counted_keys(2).keys_at(1, 1, 1).event("zinterstore")
        .help("destination numkeys key [key ...] [WEIGHTS weight ...] [AGGREGATE SUM|MIN|MAX|COUNT]", "Stores an intersection"),
    writes("zunionstore", -4, |call, words| algebra::store_sorted(call, words, Union)).counted_keys(2).keys_at(1, 1, 1).event("zunionstore")
        .help("destination numkeys key [key ...] [WEIGHTS weight ...] [AGGREGATE SUM|MIN|MAX|COUNT]", "Stores a union"),
    writes("zdiffstore", -4, |call, words| algebra::store_sorted(call, words, Difference)).counted_keys(2).keys_at(1, 1, 1).event("zdiffstore")
        .help("destination numkeys key [key ...]", "Stores a difference"),

    // Lists
    reads("llen", 2, |call, words| keys::len(call, words, List))
        .help("key", "Counts the elements"),
    reads("lindex", 3, lists::lindex)
        .help("key index", "Returns an element"),
    reads("lrange", 4, lists::lrange)
        .help("key start stop", "Returns a range of elements"),
    reads("lpos", -3, lists::lpos)
        .help("key element [RANK rank] [COUNT count] [MAXLEN length]", "Finds an element"),
    writes("lpush", -3, |call, words| lists::push(call, words, Front)).event("lpush")
        .help("key element [element ...]", "Adds to the front"),
    writes("rpush", -3, |call, words| lists::push(call, words, Back)).event("rpush")
        .help("key element [element ...]", "Adds to the back"),
    writes("lpushx", -3, |call, words| lists::pushx(call, words, Front)).event("lpush")
        .help("key element [element ...]", "Adds to the front of a list that exists"),
    writes("rpushx", -3, |call, words| lists::pushx(call, words, Back)).event("rpush")
        .help("key element [element ...]", "Adds to the back of a list that exists"),
    writes("lpop", -2, |call, words| pops::pop(call, words, Front))
        .help("key [count]", "Removes and returns the first elements"),
    writes("rpop", -2, |call, words| pops::pop(call, words, Back))
        .help("key [count]", "Removes and returns the last elements"),
    writes("lmpop", -4, |call, words| pops::mpop(call, words, List)).counted_keys(1)
        .help("numkeys key [key ...] LEFT|RIGHT [COUNT count]", "Pops from the first list that exists"),
    writes("lset", 4, lists::lset).event("lset")
        .help("key index element", "Replaces an element"),
    writes("linsert", 5, lists::linsert).event("linsert")
        .help("key BEFORE|AFTER pivot element", "Adds an element beside another"),
    writes("lrem", 4, lists::lrem).event("lrem")
        .help("key count element", "Removes elements by value"),
    writes("ltrim", 4, lists::ltrim).event("ltrim")
        .help("key start stop", "Keeps only a range of elements"),
    writes("lmove", 5, lists::lmove).keys_at(1, 2, 1)
        .help("source destination LEFT|RIGHT LEFT|RIGHT", "Moves an element to another list"),
    writes("rpoplpush", 3, |call, words| lists::shift(call, words, Back, Front)).keys_at(1, 2, 1)
        .help("source destination", "Moves the last element to the front of another list"),

    // Pops that wait
    writes("blpop", -3, |call, words| blocking::pop(call, words, List, Front)).keys_at(1, -2, 1).blocks(Pop)
        .help("key [key ...] timeout", "Waits for a list's first element, and removes it"),
    writes("brpop", -3, |call, words| blocking::pop(call, words, List, Back)).keys_at(1, -2, 1).blocks(Pop)
        .help("key [key ...] timeout", "Waits for a list's last element, and removes it"),
    writes("blmpop", -5, |call, words| blocking::mpop(call, words, List)).counted_keys(2).blocks(CountedPop)
        .help("timeout numkeys key [key ...] LEFT|RIGHT [COUNT count]", "Waits for a list, and pops from it"),
    writes("blmove", 6, blocking::lmove).keys_at(1, 2, 1).blocks(Move)
        .help("source destination LEFT|RIGHT LEFT|RIGHT timeout", "Waits for an element, and moves it to another list"),
    writes("brpoplpush", 4, |call, words| blocking::shift(call, words, Back, Front)).keys_at(1, 2, 1).blocks(Move)
        .help("source destination timeout", "Waits for a last element, and moves it to the front of another list"),
    writes("bzpopmin", -3, |call, words| blocking::pop(call, words, Sorted, Front)).keys_at(1, -2, 1).blocks(Pop)
        .help("key [key ...] timeout", "Waits for a sorted set's lowest member, and removes it"),
    writes("bzpopmax", -3, |call, words| blocking::pop(call, words, Sorted, Back)).keys_at(1, -2, 1).blocks(Pop)
        .help("key [key ...] timeout", "Waits for a sorted set's highest member, and removes it"),
    writes("bzmpop", -5, |call, words| blocking::mpop(call, words, Sorted)).counted_keys(2).blocks(CountedPop)
        .help("timeout numkeys key [key ...] MIN|MAX [COUNT count]", "Waits for a sorted set, and pops from it"),

    // Streams
    reads("xlen", 2, entries::xlen)
        .help("key", "Counts the entries"),
    reads("xrange", -4, |call, words| entries::xrange(call, words, Front))
        .help("key start end [COUNT count]", "Lists the entries between two IDs"),
    reads("xrevrange", -4, |call, words| entries::xrange(call, words, Back))
        .help("key end start [COUNT count]", "Lists the entries between two IDs, last first"),
    reads("xread", -4, reading::xread).keys_of_streams().blocks(Read)
        .help("[COUNT count] [BLOCK ms] STREAMS key [key ...] id [id ...]", "Lists the entries after an ID, or waits for one"),
    reads("xpending", -3, claims::xpending)
        .help("key group [[IDLE ms] start end count [consumer]]", "Lists the entries that are delivered and not acknowledged"),
    reads("xinfo", -2, info::xinfo).keys_at(2, 2, 1)
        .help("STREAM key [FULL [COUNT count]]|GROUPS key|CONSUMERS key group", "Describes a stream, its groups or their consumers"),
    writes("xadd", -5, entries::xadd).event("xadd")
        .help("key [NOMKSTREAM] [MAXLEN|MINID [=|~] threshold [LIMIT count]] *|id field value [field value ...]", "Adds an entry"),
    writes("xdel", -3, entries::xdel).event("xdel")
        .help("key id [id ...]", "Deletes entries"),
    writes("xtrim", -4, entries::xtrim)
        .help("key MAXLEN|MINID [=|~] threshold [LIMIT count]", "Removes the oldest entries"),
    writes("xsetid", -3, entries::xsetid).event("xsetid")
        .help("key id [ENTRIESADDED count] [MAXDELETEDID id]", "Sets a stream's last ID"),
    writes("xgroup", -2, groups::xgroup).keys_at(2, 2, 1)
        .help("CREATE|SETID|DESTROY|CREATECONSUMER|DELCONSUMER key group [arg ...]", "Changes consumer groups and their consumers"),
    writes("xreadgroup", -7, reading::xread).keys_of_streams().blocks(Read)
        .help("GROUP group consumer [COUNT count] [BLOCK ms] [NOACK] STREAMS key [key ...] id [id ...]", "Delivers entries to a consumer, or waits for one"),
    writes("xack", -4, groups::xack).event(NO_EVENT)
        .help("key group id [id ...]", "Acknowledges pending entries"),
    writes("xclaim", -6, claims::xclaim)
        .help("key group consumer min-idle-ms id [id ...] [IDLE ms] [TIME ms] [RETRYCOUNT count] [FORCE] [JUSTID] [LASTID id]", "Takes over pending entries"),
    writes("xautoclaim", -6, claims::xautoclaim)
        .help("key group consumer min-idle-ms start [COUNT count] [JUSTID]", "Finds idle pending entries, and takes them over"),
    reads("xunread", -3, reading::xunread).keys_at(2, -1, 1)
        .help("group key [key ...]", "Counts the streams that a consumer of the group would not wait for"),
    writes("xload", -4, entries::xload).event("restore")
        .help("key name value [name value ...]", "Adds the records of a backup to a stream, for viewsync-cache restore"),

    // Scripts
    writes("eval", -3, |call, words| scripts::eval(call, words, Writes)).counted_keys(2).scripting()
        .help("script numkeys [key ...] [arg ...]", "Runs a Lua script"),
    writes("evalsha", -3, |call, words| scripts::evalsha(call, words, Writes)).counted_keys(2).scripting()
        .help("sha1 numkeys [key ...] [arg ...]", "Runs a script by its digest"),
    reads("eval_ro", -3, |call, words| scripts::eval(call, words, OnlyReads)).counted_keys(2).scripting()
        .help("script numkeys [key ...] [arg ...]", "Runs a Lua script that only reads"),
    reads("evalsha_ro", -3, |call, words| scripts::evalsha(call, words, OnlyReads)).counted_keys(2).scripting()
        .help("sha1 numkeys [key ...] [arg ...]", "Runs a script that only reads, by its digest"),
    writes("script", -2, scripts::script).no_keys(EveryGroup).scripting()
        .help("LOAD script|EXISTS sha1 [sha1 ...]|FLUSH", "Keeps, finds or forgets scripts"),

    // Transactions
    reads("multi", 1, server::misplaced).no_keys(Connection)
        .help("", "Begins a transaction"),
    writes("exec", 1, server::misplaced).no_keys(Connection)
        .help("", "Runs a transaction"),
    reads("discard", 1, server::misplaced).no_keys(Connection)
        .help("", "Abandons a transaction"),
    reads("watch", -2, server::misplaced).all_keys().route(Connection)
        .help("key [key ...]", "Makes the next transaction depend on keys staying as they are"),
    reads("unwatch", 1, server::unwatch).no_keys(Connection)
        .help("", "Forgets the watched keys"),

    // Messages, and what scripts and transactions expect to find
    writes("publish", 3, |call, words| server::publish(call, words, false)).no_keys(Channel)
        .help("channel message", "Sends a message to subscribers"),
    writes("spublish", 3, |call, words| server::publish(call, words, true)).route(Channel)
        .help("channel message", "Sends a message to a shard's subscribers"),
    reads("ping", -1, server::ping).no_keys(OneGroup)
        .help("[message]", "Answers"),
    reads("echo", 2, server::ping).no_keys(OneGroup)
        .help("message", "Returns its argument"),
    reads("time", 1, server::time).no_keys(OneGroup)
        .help("", "Returns the group's time"),
];

/// Its first argument is its only key, unless the row goes on to say otherwise.
const fn reads(name: &'static str, arity: i64, handler: Handler) -> Command {
    Command {
        name,
        arity,
        syntax: "",
        summary: "",
        writes: false,
        fixed_keys: [1, 1, 1],
        route: OneGroup,
        movable_keys: None,
        blocking: None,
        is_scripting: false,
        event: "",
        handler,
    }
}

const fn writes(name: &'static str, arity: i64, handler: Handler) -> Command {
    Command { writes: true, ..reads(name, arity, handler) }
}

impl Command {
    const fn help(self, syntax: &'static str, summary: &'static str) -> Command {
        Command { syntax, summary, ..self }
    }

    const fn keys_at(self, first: i64, last: i64, step: i64) -> Command {
        Command { fixed_keys: [first, last, step], ..self }
    }

    const fn event(self, event: &'static str) -> Command {
        Command { event, ..self }
    }

    const fn all_keys(self) -> Command {
        self.keys_at(1, -1, 1)
    }

    const fn counted_keys(self, count_at: usize) -> Command {
        self.counted_keys_every(count_at, 1)
    }

    const fn counted_keys_every(self, count_at: usize, step: usize) -> Command {
        Command {
            movable_keys: Some(MovableKeys::Counted { at: count_at, step }),
            ..self.keys_at(0, 0, 0)
        }
    }

    const fn keys_of_streams(self) -> Command {
        Command { movable_keys: Some(MovableKeys::OfStreams), ..self.keys_at(0, 0, 0) }
    }

    const fn blocks(self, blocking: Blocking) -> Command {
        Command { blocking: Some(blocking), ..self }
    }

    const fn no_keys(self, route: Route) -> Command {
        self.keys_at(0, 0, 0).route(route)
    }

    const fn route(self, route: Route) -> Command {
        Command { route, ..self }
    }

    const fn scripting(self) -> Command {
        Command { is_scripting: true, ..self }
    }
}
