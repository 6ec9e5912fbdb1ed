package shardproof.certificate;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class SealedTest {
    private static final byte[] SECRET = "the job's hash key".getBytes(ISO_8859_1);
    private static final String PASSPHRASE = "caf\u00e9 au lait, twice";
    private static final String LABEL = "ab".repeat(32);
    private static final byte[] SEALED = Sealed.seal(SECRET, LABEL, LABEL, PASSPHRASE);

    @Test
    void opensWithThePassphraseHoweverItsLettersAreComposed() throws Exception {
        assertThat(Sealed.open(SEALED, "cafe\u0301 au lait, twice")).isEqualTo(SECRET);
    }

    @Test
    void itsLabelCanBeReadWithoutThePassphrase() throws Exception {
        assertThat(Sealed.label(SEALED)).contains(LABEL);
    }

    @Test
    void showsNothingAndNeverRepeats() {
        assertThat(new String(SEALED, ISO_8859_1)).doesNotContain("hash key");
        assertThat(Sealed.seal(SECRET, LABEL, LABEL, PASSPHRASE)).isNotEqualTo(SEALED);
    }

    @Test
    void refusesAnotherPassphraseAndAnyDamage() {
        assertThatThrownBy(() -> Sealed.open(SEALED, PASSPHRASE + "!")).hasMessageContaining("passphrase is wrong");
        assertThatThrownBy(() -> Sealed.open(Arrays.copyOf(SEALED, 20), PASSPHRASE))
                .hasMessageContaining("cut short");
        for (int position : new int[] {0, 1, 20, 30, 62, 94, SEALED.length - 1}) {
            byte[] damaged = SEALED.clone();
            damaged[position] ^= 1;
            assertThatThrownBy(() -> Sealed.open(damaged, PASSPHRASE)).isInstanceOf(BadEvidenceException.class);
        }
    }
}
