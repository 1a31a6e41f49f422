/** Redis clients behind one interface. */
package com.woodvale.store;
