/**
 * Set 3: five coding styles, from native Redis structures to mapped entities and SQL-only logic.
 */
package shop.set3;
