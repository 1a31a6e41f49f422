package io.raceproof.protocol.cluster;

/**
 * The offers for which a collector has had no capacity.
 *
 * @param unofferedClassCount the classes that are ready for their first offer
 * @param overdue whether the collector holds an untested class whose next offer is late
 * @param droppedClassCount the classes that this process has ever dropped before their first offer
 */
public record OfferBacklog(int unofferedClassCount, boolean overdue, long droppedClassCount) {
  public static final OfferBacklog EMPTY = new OfferBacklog(0, false, 0);

  /** Whether the collector may still offer a class that the controller has deferred. */
  public boolean delaysOffers() {
    return unofferedClassCount > 0 || overdue;
  }
}
