package io.raceproof.collector;

import io.raceproof.protocol.cluster.Member;
import java.nio.file.Path;

/**
 * What a collector process needs to start.
 *
 * @param member this node, whose {@code dataAddress} reaches {@code dataPort}
 * @param logDirectory created if absent; holds only the collector's log
 */
public record CollectorOptions(
    Member member, DataPort dataPort, Path logDirectory, CollectorSettings settings) {}
