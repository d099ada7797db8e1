-- Scripts for the rules of commands.txt, one to a line.

-- $relay
return redis.call(unpack(ARGV))
return redis.pcall(unpack(ARGV))
redis.setresp(3) return redis.call(unpack(ARGV))

-- $on_pattern
local r = {pcall(string.find, ARGV[1], ARGV[2])} return r
local r = {pcall(string.find, ARGV[1], ARGV[2], ARGV[4], ARGV[3] == '')} return r
local r = {pcall(string.match, ARGV[1], ARGV[2], ARGV[4])} return r
local r = {pcall(string.gsub, ARGV[1], ARGV[2], ARGV[3])} return r
local r = {pcall(string.gsub, ARGV[1], ARGV[2], {a = 'A', b = 7, [1] = 'one'}, ARGV[4])} return r
local r = {pcall(string.gsub, ARGV[1], ARGV[2], function(a, b) return b and a .. b end)} return r
local r = {} local ok = pcall(function() for a, b in ARGV[1]:gmatch(ARGV[2]) do r[#r + 1] = {a, b} end end) return {r, ok}

-- $on_numbers
local a, b = ARGV[1], ARGV[2] return {bit.band(a, b), bit.bor(a, b, 4), bit.bxor(a, b), bit.bnot(a), bit.tobit(a), bit.bswap(a)}
local a, b = ARGV[1], ARGV[2] return {bit.lshift(a, b), bit.rshift(a, b), bit.arshift(a, b), bit.rol(a, b), bit.ror(a, b), bit.tohex(a), bit.tohex(a, b)}
local p = cmsgpack.pack(ARGV[1] + 0, {ARGV[2] / 4, {x = ARGV[1]}}, true) local a, b, c = cmsgpack.unpack(p) return {p, tostring(a), b[2].x, c}
local p = struct.pack('>i2<I4bHd', ARGV[1], ARGV[2], ARGV[1], ARGV[2], ARGV[1]) return {p, struct.unpack('>i2<I4bHd', p)}
local p = struct.pack('!4bi8xhfs', 1, ARGV[1], ARGV[2], ARGV[2], ARGV[1]) return {p, struct.size('!4bi8xhf'), struct.unpack('!4bi8xhfs', p)}
local j = cjson.encode({ARGV[1] + 0, ARGV[1] * ARGV[2], ARGV[2] / 7}) return {j, tostring(cjson.decode(j)[3])}
return {ARGV[1] + 0, tostring(ARGV[1] / 3), string.format('%d %5.2f', ARGV[1], ARGV[2]), math.floor(ARGV[2])}
return {redis.call('echo', math.floor(ARGV[1]) / 8), redis.call('echo', ARGV[2] / 7) + 0 == ARGV[2] / 7}

-- $script
return {redis.REPL_ALL, (redis.set_repl(redis.REPL_ALL))}
if redis.call('get', KEYS[1]) == ARGV[1] then return redis.call('del', KEYS[1]) else return 0 end
if redis.call('exists', KEYS[1]) == 1 then return false end redis.call('set', KEYS[1], ARGV[1], 'px', 100000000) return true
redis.call('set', KEYS[1], ARGV[1]) return redis.call('hincrby', KEYS[2], 'a', ARGV[2])
local reply = redis.pcall('incr', KEYS[1]) return {type(reply), reply}
local ok, why = pcall(redis.call, 'incr', KEYS[1]) return {ok, why}
return {redis.call('set', KEYS[1], 5), redis.call('get', 'missing'), redis.call('type', KEYS[2]).ok}
return {KEYS, ARGV, #KEYS, #ARGV}
return {1, 2.9, -2.9, 'three', {4, {}}, true, false, nil, 'lost'}
return {double = 1.5}
return {map = {a = ARGV[1]}}
return {set = {a = true}}
redis.setresp(3) return {true, false}
return {ok = 'FINE'}
return {err = 'SOLD out'}
return {1, {err = 'inner'}}
return redis.status_reply('two\nlines')
return redis.error_reply('SOLD out')
return redis.error_reply('sold')
return redis.error_reply('-SOLD out')
return redis.error_reply(7)
return redis.sha1hex(KEYS[1] or '')
error('sold out')
error({err = 'SOLD out'})
error({}) --8
return nothing
nothing = 1
redis.call = nil
return {} + 1
return (
return redis.call()
return redis.call('get')
return redis.call('get', {})
return redis.call('nonsense')
return redis.call('multi')
return redis.pcall('eval', 'return 1', 0)
return {pcall(error, {code = 1})}
return {xpcall(function() error('x') end, function(why) return why .. '!' end)}
return {xpcall(function() return redis.call('incr', KEYS[1]) end, function(why) return {type(why), why.err} end)}
return {xpcall(function() error({err = 'SOLD out', seat = 7}) end, function(why) return why.seat end)}
return {redis.call('select', 0), redis.pcall('SELECT', 1), redis.pcall('select', 'x'), redis.pcall('select')}
return {redis.sha1hex(1 / 4), redis.sha1hex(1e13), redis.sha1hex({})}
return string.format('%.17g', cjson.decode('1800000000.0110331'))
for n = 1, 3 do for m = n, 3 do redis.call('zadd', 'u' .. n, n / 10, m) end end return {redis.call('zunion', 3, 'u1', 'u2', 'u3', 'withscores')[6] + 0 == 0.6, redis.call('del', 'u1', 'u2', 'u3')}
redis.log(redis.LOG_DEBUG, 'hello') return redis.replicate_commands()
return cjson.encode({ARGV, {}, {a = {b = cjson.null}}, {[1] = true, [3] = false}, {[0.5] = 1}})
return {(pcall(cjson.encode, {[1] = 1, [100] = 2})), (pcall(cjson.encode, 1 / 0)), (pcall(cjson.decode, '{"a":'))}
local t = cjson.decode('{"a":[1,null,"\\u00e9\\n"],"b":{"c":1e2}}') return {t.a[2] == cjson.null, t.a[3], t.b.c, #t.a}
return {cmsgpack.pack(ARGV, {}), cmsgpack.unpack(cmsgpack.pack(ARGV))}
local t = {} t[1] = t return cmsgpack.pack(t)
local v = ARGV[1] or '' local p = struct.pack('dLc0', 1.5, #v, v) return {p, struct.unpack('dLc0', p)}
local t = {3, 1, 2} table.insert(t, 9) table.insert(t, 1, 5) table.remove(t, 2) table.sort(t) return {table.concat(t, ','), table.remove(t), unpack(t, 2)}
local t = {'b', 'c', 'a'} table.sort(t, function(a, b) return a > b end) return {t, ('ab'):rep(3), ('x'):rep(-1), table.getn(t)}
#!lua<newline>return redis.call('incr', KEYS[1])
#!lua flags=no-writes,allow-stale<newline>return redis.call('incr', KEYS[1])
#!lua flags=junk<newline>return 1
#!lua junk<newline>return 1
#!junk<newline>return 1
#!lua return 1
