package io.raceproof.protocol.cluster;

/**
 * The offers for which a collector has had no capacity.
 *
 * @param unofferedClassCount the classes that are ready for their first offer
 * @param overdue whether the collector holds an untested class whose next offer is late
 */
public record OfferBacklog(int unofferedClassCount, boolean overdue) {
  public static final OfferBacklog EMPTY = new OfferBacklog(0, false);
}
