package io.raceproof.replay.host;

import io.raceproof.protocol.finding.Verdict;
import io.raceproof.sandbox.archive.ClassList;
import io.raceproof.sandbox.build.SelectedBuild;
import io.raceproof.sandbox.testbed.ServiceCheck;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The result of one {@link HostRequest}. At most one of {@code verdict} and {@code check} is set.
 *
 * @param warmServices the services that have a running process
 * @param buildPaths by service, the files and directories from which the host has started it since
 *     the previous reply
 * @param selectedBuilds the builds that the request has used
 * @param storeBytes the estimated memory of the running private store servers
 */
public record HostReply(
    @Nullable Verdict verdict,
    @Nullable ServiceCheck check,
    Set<String> warmServices,
    Map<String, Set<String>> buildPaths,
    List<SelectedBuild> selectedBuilds,
    long storeBytes,
    List<ClassList> classLists)
    implements HostMessage {}
