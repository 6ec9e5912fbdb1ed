package shardproof.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOError;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class SpilledTest {
    @Test
    void aDamagedFileIsFatalEvenIfTheReaderCatchesEverything() throws Exception {
        var area = new Spilled.Area();
        Spilled value = area.put(new byte[1000]);
        assertThat(value.bytes()).isEqualTo(new byte[1000]);

        area.filling.seek(999);
        area.filling.write(1);
        List<Throwable> fatal = new ArrayList<>();
        var reading = new FutureTask<>(value::bytes);
        Thread.ofPlatform()
                .uncaughtExceptionHandler((_, cause) -> fatal.add(cause))
                .start(reading)
                .join();

        assertThat(reading.exceptionNow()).isInstanceOf(IOError.class);
        assertThat(fatal).containsExactly(reading.exceptionNow());
    }
}
