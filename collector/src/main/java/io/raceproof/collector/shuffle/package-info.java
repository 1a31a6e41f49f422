/** Routes access records to their shards. */
package io.raceproof.collector.shuffle;
