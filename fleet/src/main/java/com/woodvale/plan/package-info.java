/** Generates a fleet from a seed. */
package com.woodvale.plan;
