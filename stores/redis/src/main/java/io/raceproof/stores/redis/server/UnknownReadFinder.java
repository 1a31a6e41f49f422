package io.raceproof.stores.redis.server;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Resource;
import io.raceproof.stores.api.Placeholder;
import io.raceproof.stores.api.UnknownRead;
import io.raceproof.stores.redis.model.CommandTable;
import io.raceproof.stores.redis.model.KeyEffect;
import io.raceproof.stores.redis.model.KeyType;
import io.raceproof.stores.redis.model.RedisClassifier;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisIdentity;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisScripts;
import io.raceproof.stores.redis.model.RedisValue;
import io.raceproof.stores.redis.model.Resp;
import io.raceproof.stores.redis.server.KeyKnowledge.Dependence;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks the commands of one run against what their seed knows. Used once. */
final class UnknownReadFinder {
  private static final String WAIT_FOR_WITNESS =
      "wait for an occurrence whose recording reveals this value";

  private final Map<DatabaseKey, KeyImage> images;
  private final Map<RedisRequest, List<RedisEvent>> recordedByRequest;
  private final Map<DatabaseKey, KeyKnowledge> knowledge = new HashMap<>();
  private final Map<String, UnknownRead> missingScripts = new LinkedHashMap<>();
  private final Set<UnknownRead> reads = new LinkedHashSet<>();

  UnknownReadFinder(Map<DatabaseKey, KeyImage> images, List<RedisEvent> recorded) {
    this.images = images;
    recordedByRequest = recorded.stream().collect(Collectors.groupingBy(RedisEvent::request));
  }

  /**
   * {@code undeclaredKeys} are those that the scripts of {@code run} read without declaring them.
   */
  List<UnknownRead> findUnknownReads(List<RedisEvent> run, Set<Bytes> undeclaredKeys) {
    run.stream()
        .filter(event -> event.request().commands().stream().anyMatch(RedisScripts::isScript))
        .findFirst()
        .ifPresent(script -> undeclaredKeys.forEach(key -> checkUndeclaredKey(script, key)));
    for (RedisEvent event : run) {
      event.forEachReply((command, reply) -> checkReply(event, command, reply));
      event.findEffects().forEach(effect -> checkEffect(event, effect));
    }
    reads.addAll(missingScripts.values());
    if (!run.isEmpty() && mayUseSeveralServers()) {
      reads.add(
          new UnknownRead(
              run.get(0).event().getId(),
              run.get(0).getResource(Bytes.EMPTY),
              false,
              "the requests reached Redis over loopback on different machines, so they may not share a server",
              "if they share one, address it by an IP address that is not loopback"));
    }
    return List.copyOf(reads);
  }

  private void checkUndeclaredKey(RedisEvent script, Bytes key) {
    if (!getKnowledge(script, key).isExact()) {
      Resource resource = script.getResource(key);
      reads.add(
          new UnknownRead(
              script.event().getId(),
              resource,
              false,
              "a script reads "
                  + resource.key()
                  + " without declaring it, so its value is not recorded",
              "pass that key to the script in KEYS"));
    }
  }

  private void checkEffect(RedisEvent event, KeyEffect effect) {
    KeyKnowledge known = getKnowledge(event, effect.key());
    if (effect instanceof KeyEffect.Rename rename) {
      knowledge.put(event.qualifyKey(rename.key()), KeyKnowledge.ofAbsentKey());
      knowledge.put(event.qualifyKey(rename.destination()), known);
      return;
    }
    List<KeyEffect> recorded =
        recordedByRequest.getOrDefault(event.request(), List.of()).stream()
            .flatMap(original -> original.findEffectsWithPreImage().stream())
            .filter(original -> original.key().equals(effect.key()))
            .toList();
    Dependence dependence = known.applyEffect(effect, recorded);
    if (dependence != Dependence.NONE) {
      addUnknownValue(event, effect.key(), dependence == Dependence.INCIDENTAL);
    }
  }

  private void checkReply(RedisEvent event, RedisCommand command, RedisValue reply) {
    List<Bytes> keys = CommandTable.findKeys(command);
    Resource resource = event.getResource(keys.isEmpty() ? Bytes.EMPTY : keys.get(0));
    String digest =
        RedisScripts.findBodyIndex(command) == 0
            ? RedisScripts.computeDigest(command.getArgument(0))
            : RedisScripts.findDigest(command);
    if (digest != null && RedisScripts.isMissingScript(reply)) {
      missingScripts.put(
          digest,
          new UnknownRead(
              event.event().getId(),
              resource,
              false,
              "the body of Lua script " + digest + " was not recorded",
              "save the script as a .lua file under the service's working directory"));
      return;
    }
    missingScripts.remove(digest);
    boolean listsKeys = command.name().equals("KEYS") || command.name().equals("SCAN");
    if (!CommandTable.isInterpreted(command.name())
        || (listsKeys && !recordedByRequest.containsKey(event.request()))) {
      reads.add(
          new UnknownRead(
              event.event().getId(),
              resource,
              false,
              "the state that the Redis command " + command.name() + " depends on cannot be seeded",
              "use a command that docs/redis.md lists as supported"));
    } else if (reply instanceof RedisValue.ErrorReply
        || Placeholders.occursIn(Resp.encodeValue(reply))) {
      keys.stream()
          .filter(key -> !getKnowledge(event, key).isExact())
          .limit(command.name().startsWith("RENAME") ? 0 : keys.size())
          .forEach(key -> addUnknownValue(event, key, false));
    }
  }

  private void addUnknownValue(RedisEvent event, Bytes key, boolean incidental) {
    Resource resource = event.getResource(key);
    reads.add(
        new UnknownRead(
            event.event().getId(),
            resource,
            incidental,
            event.event().site().service()
                + " read a part of "
                + resource.key()
                + " that the recording does not reveal",
            WAIT_FOR_WITNESS,
            listPlaceholders(event, key)));
  }

  /** The previous value of a key that the requests write is a state of the race itself. */
  private List<Placeholder> listPlaceholders(RedisEvent event, Bytes key) {
    if (recordedByRequest.values().stream()
        .flatMap(List::stream)
        .flatMap(recorded -> recorded.findEffects().stream())
        .anyMatch(effect -> effect.key().equals(key) && RedisClassifier.isWrite(effect))) {
      return List.of();
    }
    Resource resource = event.getResource(key);
    List<Placeholder> placeholders = new ArrayList<>();
    for (KeyEffect effect :
        event.findEffects().stream().filter(each -> each.key().equals(key)).toList()) {
      if (!(effect instanceof KeyEffect.CellAccess read
          && read.type() == AccessType.READ
          && (read.field() == null || read.keyType() == KeyType.HASH))) {
        return List.of();
      }
      Bytes field = read.field();
      if (field == null
          || !images
              .getOrDefault(event.qualifyKey(key), new KeyImage())
              .getField(field)
              .isExact()) {
        placeholders.add(
            new Placeholder(
                new Resource(resource.store(), resource.key(), field == null ? "" : field.toUtf8()),
                Placeholders.ALTERNATIVES,
                /* copyRequired= */ true));
      }
    }
    return placeholders;
  }

  private KeyKnowledge getKnowledge(RedisEvent event, Bytes key) {
    return knowledge.computeIfAbsent(
        event.qualifyKey(key),
        qualified -> new KeyKnowledge(images.getOrDefault(qualified, new KeyImage())));
  }

  /** Behind a loopback address, only a reported identity shows that two machines share a server. */
  private boolean mayUseSeveralServers() {
    List<RedisEvent> recorded = recordedByRequest.values().stream().flatMap(List::stream).toList();
    List<String> servers =
        recorded.stream()
            .map(event -> RedisIdentity.valueOf(event.event().operation().target()).server())
            .distinct()
            .toList();
    return recorded.stream().map(event -> event.hints().networkId()).distinct().count() > 1
        && (servers.size() > 1 || servers.get(0).contains(":"));
  }
}
