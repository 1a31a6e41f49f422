/** The framework that the shop's services use. */
package com.woodvale.platform;
