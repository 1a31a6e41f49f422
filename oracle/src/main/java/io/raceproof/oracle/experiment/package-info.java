/** The runs that the oracle judges, and the further runs that it may request. */
package io.raceproof.oracle.experiment;
