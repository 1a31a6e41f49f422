package io.raceproof.agent.hook;

import com.example.jdk.HttpContractApp;
import io.raceproof.agent.testing.InstrumentedJvm;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(InstrumentedJvm.Mode.class)
class JdkHttpServerIT extends HttpServerContract {
  @Parameter InstrumentedJvm.Mode agentMode;

  @BeforeParameterizedClassInvocation
  void startJdkApp(InstrumentedJvm.Mode selectedMode) throws IOException {
    startApp(
        selectedMode,
        List.of("-cp", System.getProperty("java.class.path"), HttpContractApp.class.getName()));
  }
}
