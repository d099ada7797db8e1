-- Builds what a script can see, and gives that with the function that runs one.
--
-- A script must leave nothing behind for the next, so it can reach no table that outlives it. Libraries are
-- userdata, which not even rawset can change, and nothing here gives out an environment or loads code.

local caught, note_line, spend = ...
local error, pcall, select, tonumber, tostring, type, xpcall = error, pcall, select, tonumber, tostring, type, xpcall

-- The hook cannot interrupt a function in C, so those that could run for long are held back here.

local concat, insert, remove, sort, unpack = table.concat, table.insert, table.remove, table.sort, unpack
local LONG = 1000

function table.concat(list, ...)
  if type(list) == 'table' and #list > LONG then spend(10 * #list) end
  return concat(list, ...)
end

function table.insert(list, ...)
  if select('#', ...) == 2 then
    -- It moves every place from this one to the end, whether or not they hold anything.
    local place = tonumber((...))
    if place and not (place > -LONG and place < 2 ^ 31) then error("bad argument #2 to 'insert' (position out of bounds)", 2) end
    if place and type(list) == 'table' and #list - place > LONG then spend(#list - place - (#list - place) % 1) end
  end
  return insert(list, ...)
end

function table.remove(list, place)
  if place and type(list) == 'table' and #list > LONG then spend(#list) end
  return remove(list, place)
end

local function ascending(one, other) return one < other end

function table.sort(list, before)
  return sort(list, before and function(one, other) return before(one, other) end or ascending)
end

local next_match = next_match

function string.gmatch(text, pattern)
  local start = 0
  local function advance(next_start, ...)
    start = next_start or start
    return ...
  end
  return function() return advance(next_match(text, pattern, start)) end
end

local function checked_unpack(list, first, last)
  -- Lua 5.1 overflows when it counts a range of 2^31 or more. 8,000 values are too many in Redis too, so that is no refusal.
  local from, to = tonumber(first) or 1, tonumber(last) or type(list) == 'table' and #list or 0
  if not (from > -2 ^ 30 and from < 2 ^ 30 and to > -2 ^ 30 and to < 2 ^ 30 and to - from + 1 < 8000) then
    error('too many results to unpack', 2)
  end
  return unpack(list, first, last)
end

local function after_pcall(handler, ok, ...)
  if ok then return true, ... end
  local raised = caught((...), handler ~= nil)
  if handler then return false, (handler(raised)) end
  return false, raised
end

local function refuse_write() error('Attempt to modify a readonly table', 2) end

local function read_only(contents)
  local proxy = newproxy(true)
  local meta = getmetatable(proxy)
  meta.__index, meta.__newindex, meta.__metatable = contents, refuse_write, false
  return proxy
end

local globals = {
  unpack = checked_unpack,
  pcall = function(...) return after_pcall(nil, pcall(...)) end,
  -- The real xpcall would run its handler inside the hook, where no hook could stop it.
  xpcall = function(body, handler) return after_pcall(handler, pcall(body)) end,
}
for _, name in ipairs {
  '_VERSION', 'assert', 'error', 'getmetatable', 'ipairs', 'next', 'pairs', 'rawequal', 'rawget', 'rawset',
  'select', 'setmetatable', 'tonumber', 'tostring', 'type',
} do
  globals[name] = _G[name]
end
for _, name in ipairs { 'bit', 'cjson', 'cmsgpack', 'math', 'redis', 'string', 'struct', 'table' } do
  globals[name] = read_only(_G[name])
end
globals._G = read_only(globals)
string.dump, string.gfind, table.foreach, table.foreachi = nil, string.gmatch, nil, nil
getmetatable('').__metatable = false
setmetatable(globals, {
  __index = function(_, name)
    error("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'", 2)
  end,
})

local function run(script, keys, arguments)
  globals.KEYS, globals.ARGV = keys, arguments
  local ok, result = xpcall(script, note_line)
  globals.KEYS, globals.ARGV = false, false
  return ok, result
end

local environment = setmetatable({}, { __index = globals, __newindex = refuse_write })
local PIECE_BYTES = 1024

-- The compiler can be interrupted only when it asks for more source.
local function compile(source, name)
  -- Lua does not check bytecode, which could therefore do anything.
  if source:byte() == 27 then return nil, 'attempt to load a binary chunk' end
  local given = 0
  local script, why = load(function()
    spend(0)
    given = given + PIECE_BYTES
    return source:sub(given - PIECE_BYTES + 1, given)
  end, name)
  return script and setfenv(script, environment), why
end

return compile, run
