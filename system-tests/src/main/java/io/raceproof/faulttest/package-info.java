/** Checks the promises on real processes under faults. */
package io.raceproof.faulttest;
