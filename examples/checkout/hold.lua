-- Holds every seat for a basket, or none. KEYS: the seats. ARGV: the basket, milliseconds, and optionally an attempt.
-- Each attempt runs once, so a late copy of this request changes nothing. The first is 0. If the one given has been
-- used, the answer is the number of the next, which only a caller that is still waiting can learn.
local event = KEYS[1]:match('^.-}') or KEYS[1]
local mine, order, sales = 'held:' .. ARGV[1], event .. ':order:' .. ARGV[1], event .. ':sales'
local own, free = 0, 0
for _, seat in ipairs(KEYS) do
  local holder = redis.call('GET', seat)
  if holder == mine then own = own + 1 elseif not holder then free = free + 1 end
end
if own == #KEYS then return 'held' end
if redis.call('HEXISTS', order, 'state') == 1 then return 'taken' end

local attempt = tonumber(redis.call('HGET', order, 'attempts') or 0)
if tonumber(ARGV[3] or 0) ~= attempt then return ARGV[3] and attempt or 'taken' end
redis.call('HSET', order, 'attempts', attempt + 1)
redis.call('EXPIRE', order, 24 * 60 * 60)
if own + free < #KEYS then return 'taken' end

-- Room for what `buy` will write to the order and to the stream of sales, so that it works in a full cache.
local wants = cjson.encode(KEYS)
redis.call('HSET', order, 'spare', string.rep(' ', 150 + #ARGV[1] + #wants), 'wants', wants)
if redis.call('EXISTS', sales) == 0 then redis.call('XGROUP', 'CREATE', sales, 'ledger', 0, 'MKSTREAM') end

-- With one deadline, the seats lapse together.
local now = redis.call('TIME')
local deadline = now[1] * 1000 + math.floor(now[2] / 1000) + ARGV[2]
for _, seat in ipairs(KEYS) do redis.call('SET', seat, mine, 'PXAT', deadline) end
return 'held'
