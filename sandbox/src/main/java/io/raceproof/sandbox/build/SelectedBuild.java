package io.raceproof.sandbox.build;

import io.raceproof.protocol.image.BuildId;
import org.jspecify.annotations.Nullable;

/**
 * The build that a job gave to the origins of {@code service} that were recorded on {@code
 * recorded}.
 *
 * @param recorded has empty parts if the job asked for the current build
 * @param imageDigest null for an entry without an image
 * @param otherBuild whether it is one of the entry's {@code other_builds}
 */
public record SelectedBuild(
    String service, BuildId recorded, @Nullable String imageDigest, boolean otherBuild) {}
