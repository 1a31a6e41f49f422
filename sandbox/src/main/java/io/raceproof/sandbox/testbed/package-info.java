/** Service processes, their gates and their steps. */
package io.raceproof.sandbox.testbed;
