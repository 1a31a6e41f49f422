/** Network and disk implementations of the collector's platform. */
package io.raceproof.collector.io;
