/** Emitters and traffic of the fault test. */
package io.raceproof.faulttest.load;
