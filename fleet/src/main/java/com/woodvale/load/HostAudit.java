package com.woodvale.load;

import java.util.List;

/** The audit file of one host's load generator. */
public record HostAudit(int formatVersion, boolean fixedBuild, List<FlowAudit> flows) {
  public static final int FORMAT_VERSION = 1;

  public HostAudit {
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "audit format_version is " + formatVersion + ", expected " + FORMAT_VERSION);
    }
  }
}
