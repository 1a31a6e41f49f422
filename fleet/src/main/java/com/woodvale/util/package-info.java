/** Utilities of the fleet. */
package com.woodvale.util;
