-- Holds every seat for a basket, or none. KEYS: the seats. ARGV: the basket, and milliseconds.
local mine = 'held:' .. ARGV[1]
for _, seat in ipairs(KEYS) do
  local holder = redis.call('GET', seat)
  if holder and holder ~= mine then return 'taken' end
end

-- With one deadline, the seats lapse together.
local now = redis.call('TIME')
local deadline = now[1] * 1000 + math.floor(now[2] / 1000) + ARGV[2]
for _, seat in ipairs(KEYS) do redis.call('SET', seat, mine, 'PXAT', deadline) end
return 'held'
