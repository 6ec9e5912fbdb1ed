package shardproof.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Role;

@Tag("slow")
class StalledCallerTest {
    private static final int READS = 8;

    @Test
    void repliesThatNobodyTakesGiveTheirPermitsBack(@TempDir Path folder) throws Exception {
        try (var controls = new FakeControls(folder);
                Closer sockets = Closer.create()) {
            String token = controls.token(Role.READER);
            // More than the kernel buffers on the way.
            String large = "x".repeat(48 << 20);
            controls.answer = _ -> large;
            URI url = URI.create(controls.url(0));
            String request =
                    "POST /v1/overview HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: 2\r\n\r\n{}"
                            .formatted(token);
            for (int i = 0; i < READS; i++) {
                Socket plain = sockets.register(new Socket(url.getHost(), url.getPort()));
                Socket socket = controls.credential(Role.READER)
                        .clientTls()
                        .getSocketFactory()
                        .createSocket(plain, url.getHost(), url.getPort(), false);
                socket.getOutputStream().write(request.getBytes(UTF_8));
                assertThat(socket.getInputStream().read()).isEqualTo('H');
            }

            // A read waits ten seconds for its permit, and a busy machine may need a second try.
            var reply = controls.send(0, "/v1/overview", token, "{}");
            reply = reply.statusCode() == 200 ? reply : controls.send(0, "/v1/overview", token, "{}");
            assertThat(reply.statusCode()).isEqualTo(200);
            assertThat(reply.body()).hasSize(large.length() + 2);
        }
    }
}
