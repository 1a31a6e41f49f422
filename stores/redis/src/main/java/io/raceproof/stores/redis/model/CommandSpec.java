package io.raceproof.stores.redis.model;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One row of {@link CommandTable}.
 *
 * @param presumedType the access to each key while the reply is unknown; null for none
 * @param opaque whether the reply never reveals the values involved
 */
record CommandSpec(
    KeyType keyType,
    @Nullable AccessType presumedType,
    Function<RedisCommand, List<Bytes>> keyFinder,
    Consumer<Exchange> interpreter,
    boolean opaque) {}
