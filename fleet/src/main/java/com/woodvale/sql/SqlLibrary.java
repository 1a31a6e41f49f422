package com.woodvale.sql;

/** The library through which a flow reaches JDBC. */
public enum SqlLibrary {
  JDBC,
  JDBC_TEMPLATE,
  MYBATIS,
  HIBERNATE
}
