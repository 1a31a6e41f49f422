/** Set 9: the flows of a retailer, by team. {@link shop.set9.Labels} labels them. */
package shop.set9;
