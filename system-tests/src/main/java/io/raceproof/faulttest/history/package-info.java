/** The record of what emitters sent and received. */
package io.raceproof.faulttest.history;
