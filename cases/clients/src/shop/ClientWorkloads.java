package shop;

import java.sql.*;
import java.util.*;
import okhttp3.*;

public final class ClientWorkloads {
  public static String updateStock(Map<String, String> parameters) throws Exception {
    try (java.sql.Connection connection = DriverManager.getConnection(parameters.get("url"));
        Statement statement = connection.createStatement()) {
      return "updated="
          + statement.executeUpdate("update stock set quantity = quantity + 1 where id = 1");
    }
  }

  /** An interceptor adds a header to multipart uploads. The origin returns that header. */
  public static String uploadMultipart(Map<String, String> parameters) throws Exception {
    Interceptor signer =
        chain ->
            chain.proceed(
                chain.request().body() instanceof MultipartBody body
                    ? chain
                        .request()
                        .newBuilder()
                        .header("X-Tenant", "parts=" + body.size())
                        .build()
                    : chain.request());
    OkHttpClient.Builder builder = new OkHttpClient.Builder();
    OkHttpClient client =
        (parameters.get("layer").equals("network")
                ? builder.addNetworkInterceptor(signer)
                : builder.addInterceptor(signer))
            .build();
    RequestBody body =
        new MultipartBody.Builder().setType(MultipartBody.FORM).addFormDataPart("sku", "7").build();
    try (Response response =
        client
            .newCall(new Request.Builder().url(parameters.get("url")).post(body).build())
            .execute()) {
      return response.body().string();
    }
  }
}
