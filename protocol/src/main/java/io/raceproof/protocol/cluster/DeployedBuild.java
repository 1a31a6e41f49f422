package io.raceproof.protocol.cluster;

import io.raceproof.protocol.event.Origin;

/** A build of {@code service} as its instances report it in {@link Origin#buildDigest}. */
public record DeployedBuild(String service, String buildDigest) {
  public static DeployedBuild of(Origin origin) {
    return new DeployedBuild(origin.service(), origin.buildDigest());
  }
}
