/** Assembles witnesses and their traces into candidates. */
package io.raceproof.collector.candidate;
