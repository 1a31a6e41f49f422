/** The flows of set 9 that run in the Spring Boot service {@code accounts}. */
package shop.set9.accounts;
