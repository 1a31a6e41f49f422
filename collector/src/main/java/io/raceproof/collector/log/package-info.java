/** The segmented batch log. */
package io.raceproof.collector.log;
