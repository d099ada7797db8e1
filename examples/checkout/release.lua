-- Frees the seats that a basket still holds, and counts them. KEYS: its seats. ARGV: the basket.
-- The order records that the basket is over, so that a late copy of its hold takes nothing.
local order = (KEYS[1]:match('^.-}') or KEYS[1]) .. ':order:' .. ARGV[1]
local freed = 0
for _, seat in ipairs(KEYS) do
  if redis.call('GET', seat) == 'held:' .. ARGV[1] then freed = freed + redis.call('DEL', seat) end
end
redis.call('HDEL', order, 'spare', 'wants')
if redis.call('HSETNX', order, 'state', 'lapsed') == 1 then redis.call('EXPIRE', order, 24 * 60 * 60) end
return freed
