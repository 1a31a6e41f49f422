package shop.spring;

import jakarta.servlet.http.HttpServletRequest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.springframework.context.annotation.Configuration;
import org.springframework.core.MethodParameter;
import org.springframework.format.FormatterRegistry;
import org.springframework.web.bind.support.WebDataBinderFactory;
import org.springframework.web.context.request.NativeWebRequest;
import org.springframework.web.method.support.HandlerMethodArgumentResolver;
import org.springframework.web.method.support.ModelAndViewContainer;
import org.springframework.web.servlet.config.annotation.WebMvcConfigurer;
import shop.Catalog;
import shop.Context;
import shop.Flow;
import shop.Http;
import shop.Ids;

/**
 * Supplies the {@link Context} of controller methods and jobs, for its input, Redis, the gateway
 * and other services. Its SQL methods use their own connections, outside any Spring transaction.
 */
@Configuration(proxyBeanMethods = false)
public class Contexts implements WebMvcConfigurer, HandlerMethodArgumentResolver {
  private final Map<String, Flow> flowsByName =
      Catalog.loadFlows().stream().collect(Collectors.toMap(flow -> flow.name, flow -> flow));

  public Context createJobContext(String flowName, long id, long amount) {
    return new Context(flowsByName.get(flowName), new Context.Input(id, "system", amount));
  }

  @Override
  public void addFormatters(FormatterRegistry registry) {
    registry.addConverter(String.class, Long.class, Ids::parseId);
  }

  @Override
  public void addArgumentResolvers(List<HandlerMethodArgumentResolver> resolvers) {
    resolvers.add(this);
  }

  @Override
  public boolean supportsParameter(MethodParameter parameter) {
    return parameter.getParameterType() == Context.class;
  }

  @Override
  public Context resolveArgument(
      MethodParameter parameter,
      ModelAndViewContainer container,
      NativeWebRequest webRequest,
      WebDataBinderFactory binderFactory)
      throws IOException {
    HttpServletRequest request = webRequest.getNativeRequest(HttpServletRequest.class);
    // The path is /GROUP/FLOW/OPERATION/ID.
    String[] segments = request.getRequestURI().split("/");
    Context.Input input =
        request.getMethod().equals("POST")
            ? Http.JSON.fromJson(request.getReader(), Context.Input.class)
            : new Context.Input(Ids.parseId(segments[4]), "guest", 0);
    return new Context(flowsByName.get(segments[2]), input);
  }
}
