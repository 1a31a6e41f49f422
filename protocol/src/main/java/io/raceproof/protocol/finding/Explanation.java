package io.raceproof.protocol.finding;

import io.raceproof.protocol.event.Site;
import java.util.List;

/**
 * Why a harm matters, and what must change.
 *
 * @param sites the ends of each blamed span, innermost frame first, cut at the frame that covers
 *     the span
 */
public record Explanation(String consequence, List<Site> sites, String fix) {}
