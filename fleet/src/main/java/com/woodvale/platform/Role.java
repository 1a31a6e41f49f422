package com.woodvale.platform;

/** Which service runs a component of a flow. */
public enum Role {
  /** The service that clients usually call. */
  FRONT,
  /** A second service, in another process. It also runs the flow's consumers and jobs. */
  BACK,
  /** Every service of the fleet. */
  PEER
}
