-- Frees the seats that a basket still holds, and counts them. KEYS: its seats. ARGV: the basket.
local freed = 0
for _, seat in ipairs(KEYS) do
  if redis.call('GET', seat) == 'held:' .. ARGV[1] then freed = freed + redis.call('DEL', seat) end
end
return freed
