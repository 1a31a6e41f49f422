package io.raceproof.protocol.finding;

import java.util.List;

/**
 * A harm and its cause.
 *
 * @param summary the harm in one sentence
 * @param resources the affected keys, contested key first
 * @param rootCauses one key for each unprotected code section at fault, free of line numbers,
 *     instances and concrete keys. Proofs that share a key belong to one finding
 */
public record Diagnosis(
    Harm harm, String summary, List<String> resources, List<String> rootCauses) {}
