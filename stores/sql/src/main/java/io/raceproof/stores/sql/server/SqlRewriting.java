package io.raceproof.stores.sql.server;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Operation;
import io.raceproof.stores.api.ValueRewriter;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.SqlValue;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Passes the parameters, literals and cells of a SQL operation to rewriters. */
final class SqlRewriting {
  private SqlRewriting() {}

  static Operation rewriteOperation(
      Operation operation, ValueRewriter requests, ValueRewriter results) {
    SqlRequest request = SqlRequest.fromBytes(operation.request());
    requests.visitSyntax(request.kind().name());
    List<SqlStatement> statements =
        request.statements().stream()
            .map(statement -> rewriteStatement(statement, requests))
            .toList();
    return operation.withContent(
        new SqlRequest(request.kind(), statements).toBytes(),
        SqlResult.encodeAll(
            SqlResult.decodeAll(operation.response()).stream()
                .map(result -> rewriteResult(result, results))
                .toList()),
        operation.seedHints());
  }

  private static SqlStatement rewriteStatement(SqlStatement statement, ValueRewriter rewriter) {
    rewriter.visitSyntax(statement.template());
    return new SqlStatement(
        statement.template(),
        rewriteValues(statement.values(), index -> "parameter " + (index + 1), rewriter));
  }

  private static SqlResult rewriteResult(SqlResult result, ValueRewriter rewriter) {
    result.columns().forEach(rewriter::visitSyntax);
    if (result.rows().isEmpty()) {
      rewriter.visitSyntax(result.toString());
    }
    return new SqlResult(
        result.errorState(),
        result.updateCount(),
        result.truncated(),
        result.columns(),
        result.rows().stream()
            .map(row -> rewriteValues(row, result.columns()::get, rewriter))
            .toList());
  }

  private static List<SqlValue> rewriteValues(
      List<SqlValue> values, IntFunction<String> names, ValueRewriter rewriter) {
    return IntStream.range(0, values.size())
        .mapToObj(index -> rewriteValue(names.apply(index), values.get(index), rewriter))
        .toList();
  }

  private static SqlValue rewriteValue(String name, SqlValue value, ValueRewriter rewriter) {
    HexFormat hex = HexFormat.of();
    return switch (value.type()) {
      case TEXT, NUMBER, TIMESTAMP ->
          new SqlValue(value.type(), rewriter.rewriteText(name, value.text()));
      case BINARY ->
          new SqlValue(
              value.type(),
              hex.formatHex(
                  rewriter.rewriteValue(name, Bytes.wrap(hex.parseHex(value.text()))).unwrap()));
      case ARRAY -> SqlValue.ofArray(rewriteValues(value.listElements(), index -> name, rewriter));
      default -> {
        rewriter.visitSyntax(value.toString());
        yield value;
      }
    };
  }
}
