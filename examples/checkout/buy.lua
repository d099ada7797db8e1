-- Buys a basket that is still held. KEYS: its order, and then its seats. ARGV: the basket.
-- The order keeps the answer, so a copy of this request gets the same one, and adds no second sale to the stream.
local order, seats = KEYS[1], { unpack(KEYS, 2) }
local answer = redis.call('HGET', order, 'state')
if answer then return answer end

redis.call('HDEL', order, 'spare', 'wants')
for _, seat in ipairs(seats) do
  if redis.call('GET', seat) ~= 'held:' .. ARGV[1] then
    redis.call('HSET', order, 'state', 'lapsed')
    redis.call('EXPIRE', order, 24 * 60 * 60)
    return 'lapsed'
  end
end

-- It comes first, since an error here must leave the seats unsold.
redis.call('XADD', (order:match('^.-}') or order) .. ':sales', '*', 'basket', ARGV[1], 'seats', cjson.encode(seats))
for _, seat in ipairs(seats) do redis.call('SET', seat, 'sold:' .. ARGV[1]) end
redis.call('HSET', order, 'state', 'bought', 'seats', cjson.encode(seats))
redis.call('PERSIST', order)
return 'bought'
