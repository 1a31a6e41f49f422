/** Exchanges seals and tracks completeness across collectors. */
package io.raceproof.collector.window;
