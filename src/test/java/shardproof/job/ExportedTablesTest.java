package shardproof.job;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExportedTablesTest {
    @ParameterizedTest
    @CsvSource({
        "s3://my.bucket/a.parquet, false",
        "s3://my.bucket/src/shard=0/a.parquet, false",
        "s3://my.bucket/public.revisions/a.parquet, true",
        "s3://my.bucket/export/db/public.revisions/1/a.parquet, true"
    })
    void aBucketIsNoTablesFolder(String path, boolean exported) {
        assertThat(ExportedTables.mayBeExported(path)).isEqualTo(exported);
    }
}
