/** Starts the fleet's processes and a cluster. */
package com.woodvale.harness;
