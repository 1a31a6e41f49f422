/** A process that hosts services. */
package com.woodvale.host;
