/** Racy and correct services on Redis. */
package com.woodvale.shop;
