/** The load generator. */
package com.woodvale.load;
