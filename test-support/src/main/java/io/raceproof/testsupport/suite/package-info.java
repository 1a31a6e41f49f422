/** Runs the tests of all built modules from one bounded pool of JVMs, for {@code bin/test}. */
package io.raceproof.testsupport.suite;
