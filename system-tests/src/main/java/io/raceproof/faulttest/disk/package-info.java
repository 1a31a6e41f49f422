/** Disk fault injection. */
package io.raceproof.faulttest.disk;
