package shop;

import com.mysql.cj.jdbc.JdbcConnection;
import java.sql.*;
import java.util.Map;
import javax.sql.XAConnection;
import javax.sql.XADataSource;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

public final class JdbcWorkloads {
  private static final String INSERT = "insert into route_notes (body) values (?)";

  /** Inserts {@code marker} reversed, so that the request itself does not hold the stored text. */
  public static String insertNote(Map<String, String> parameters) throws Exception {
    try (Connection connection = DriverManager.getConnection(parameters.get("url"));
        PreparedStatement statement = prepareInsert(connection, parameters.get("route"))) {
      statement.setString(1, new StringBuilder(parameters.get("marker")).reverse().toString());
      return "rows=" + statement.executeUpdate();
    }
  }

  private static PreparedStatement prepareInsert(Connection connection, String route)
      throws SQLException {
    return switch (route) {
      case "plain" -> connection.prepareStatement(INSERT);
      case "unwrapped-statement" ->
          connection.prepareStatement(INSERT).unwrap(PreparedStatement.class);
      case "unwrapped-connection" ->
          connection.unwrap(JdbcConnection.class).prepareStatement(INSERT);
      case "statement-connection" ->
          connection.createStatement().getConnection().prepareStatement(INSERT);
      case "metadata-connection" ->
          connection.getMetaData().getConnection().prepareStatement(INSERT);
      case "client" -> ((JdbcConnection) connection).clientPrepareStatement(INSERT);
      case "server" -> connection.unwrap(JdbcConnection.class).serverPrepareStatement(INSERT);
      default -> throw new IllegalArgumentException("unknown route " + route);
    };
  }

  /** Begins an XA transaction on the data source class {@code source}, and rolls it back. */
  public static String rollBackBranch(Map<String, String> parameters) throws Exception {
    XADataSource source =
        (XADataSource) Class.forName(parameters.get("source")).getConstructor().newInstance();
    source.getClass().getMethod("setURL", String.class).invoke(source, parameters.get("url"));
    Xid xid = new com.mysql.cj.jdbc.MysqlXid(new byte[] {1}, new byte[] {1}, 1);
    XAConnection connection = source.getXAConnection();
    try {
      connection.getXAResource().start(xid, XAResource.TMNOFLAGS);
      connection.getXAResource().end(xid, XAResource.TMSUCCESS);
      connection.getXAResource().rollback(xid);
      return "rolled back";
    } finally {
      connection.close();
    }
  }
}
