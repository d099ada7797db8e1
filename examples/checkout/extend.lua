-- Gives a basket that is still held more time. KEYS: its seats. ARGV: the basket, and milliseconds from now.
for _, seat in ipairs(KEYS) do
  if redis.call('GET', seat) ~= 'held:' .. ARGV[1] then return 'lapsed' end
end

local now = redis.call('TIME')
local deadline = now[1] * 1000 + math.floor(now[2] / 1000) + ARGV[2]
for _, seat in ipairs(KEYS) do redis.call('PEXPIREAT', seat, deadline, 'GT') end
return 'held'
