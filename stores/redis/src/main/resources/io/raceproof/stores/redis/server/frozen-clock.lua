-- Shadows the `redis` table so that the script which follows sees a frozen clock and fixed choices.
-- CommandRewriter defines frozen_millis, time_micros for the reply to TIME, checks_keys, choice_key
-- and recorded_choices.
-- A time to live of T ms is stored as the real expiry time
-- FAR_FUTURE + T * 1000, which never arrives and from which T can be recovered exactly.
local redis = (function(real)
  local FAR_FUTURE = 1e13

  local function format_integer(number) return string.format('%.0f', number) end

  local function get_real_millis()
    local time = real.call('TIME')
    return time[1] * 1000 + math.floor(time[2] / 1000)
  end

  -- Returns the real time to live in ms for `amount`, whose unit `keyword` gives.
  local function freeze_ttl(keyword, amount)
    local millis = tonumber(amount)
    if not millis or millis <= 0 then return amount end
    if keyword:sub(1, 1) ~= 'P' then millis = millis * 1000 end
    if keyword:sub(-2) == 'AT' then millis = math.max(1, millis - frozen_millis) end
    return format_integer(FAR_FUTURE + math.min(millis, 1e12) * 1000 - get_real_millis())
  end

  local function read_ttl(invoke, name, key)
    local ttl = invoke('PTTL', key)
    if type(ttl) ~= 'number' or ttl < 0 then return ttl end
    local millis = math.floor((ttl + get_real_millis() - FAR_FUTURE) / 1000 + 0.5)
    if name:sub(-4) == 'TIME' then millis = millis + frozen_millis end
    return name:sub(1, 1) == 'P' and millis or math.floor(millis / 1000 + 0.5)
  end

  -- The id argument `*ID` means the recorded ID if the stream accepts it, and else the next id.
  local function add_entry(invoke, arguments)
    for index = 3, #arguments do
      local recorded_id = tostring(arguments[index]):match('^%*([%d-]*)$')
      if recorded_id then
        local last = real.pcall('XREVRANGE', arguments[2], '+', '-', 'COUNT', 1)[1]
        local millis, sequence = format_integer(frozen_millis), -1
        if last then millis, sequence = last[1]:match('(%d+)-(%d+)') end
        for _, id in ipairs({recorded_id, millis .. '-' .. format_integer(sequence + 1)}) do
          arguments[index] = id
          local reply = real.pcall(unpack(arguments))
          if type(reply) ~= 'table' then return reply end
        end
        arguments[index] = '*'
        break
      elseif tostring(arguments[index]):match('^%d+%-[%d*]+$') and index == 3 then
        break
      end
    end
    return invoke(unpack(arguments))
  end

  local MEMBER_LISTINGS = {
    SPOP = {'SMEMBERS'}, SRANDMEMBER = {'SMEMBERS'}, HRANDFIELD = {'HKEYS'}, ZRANDMEMBER = {'ZRANGE', 0, -1}}

  -- Orders the members by a hash of choice_key, after those whose digests are in recorded_choices.
  local function choose_members(invoke, name, key, count)
    local listing = MEMBER_LISTINGS[name]
    local members = invoke(listing[1], key, unpack(listing, 2))
    if members.err then return members end
    local ranks = {}
    for _, member in ipairs(members) do
      ranks[member] = (recorded_choices[real.sha1hex(member)] and '0' or '1') .. real.sha1hex(choice_key .. member)
    end
    table.sort(members, function(first, second) return ranks[first] < ranks[second] end)
    local chosen = {}
    local repeats = count and count < 0 and #members > 0
    for index = 1, repeats and -count or math.min(count or 1, #members) do
      chosen[index] = members[(index - 1) % #members + 1]
      if name == 'SPOP' then invoke('SREM', key, chosen[index]) end
    end
    return count and chosen or chosen[1] or false
  end

  local declared_keys = {}
  for _, key in ipairs(KEYS) do declared_keys[key] = true end

  -- UndeclaredKeys parses these lines.
  local function log_undeclared_key(name, key)
    if checks_keys and type(key) == 'string' and not declared_keys[key] then
      local hex = key:gsub('.', function(character) return string.format('%02x', character:byte()) end)
      real.log(real.LOG_WARNING, 'undeclared key of ' .. name .. ': ' .. hex)
    end
  end

  local function run_command(invoke, ...)
    local arguments = {...}
    local name = tostring(arguments[1]):upper()
    log_undeclared_key(name, arguments[2])
    if name == 'TIME' then
      return {format_integer(math.floor(time_micros / 1e6)), format_integer(time_micros % 1e6)}
    elseif name:match('^P?TTL$') or name:match('^P?EXPIRETIME$') then
      return read_ttl(invoke, name, arguments[2])
    elseif MEMBER_LISTINGS[name] and (#arguments == 2 or #arguments == 3 and tonumber(arguments[3])) then
      return choose_members(invoke, name, arguments[2], arguments[3] and tonumber(arguments[3]))
    elseif name == 'XADD' then
      return add_entry(invoke, arguments)
    elseif name:match('^P?EXPIRE') then
      arguments[1], arguments[3] = 'PEXPIRE', freeze_ttl(name, arguments[3])
    elseif name:match('^P?SETEX$') then
      arguments[1], arguments[3] = 'PSETEX', freeze_ttl(name, arguments[3])
    elseif name == 'SET' or name == 'GETEX' then
      for index = name == 'SET' and 4 or 3, #arguments - 1 do
        local option = tostring(arguments[index]):upper()
        if option:match('^[EP]X$') or option:match('^[EP]XAT$') then
          arguments[index], arguments[index + 1] = 'PX', freeze_ttl(option, arguments[index + 1])
        end
      end
    end
    return invoke(unpack(arguments))
  end

  return setmetatable({
    call = function(...) return run_command(real.call, ...) end,
    pcall = function(...) return run_command(real.pcall, ...) end,
  }, {__index = real})
end)(redis)
local server = redis
