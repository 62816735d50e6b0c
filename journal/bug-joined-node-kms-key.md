# A joined node uploaded without the cluster's KMS key

**Found by** an independent tester (a model) of membership and repair.

**Symptom.** Its images, log files and manifests had no encryption header, so the bucket's default applied.

**Cause.** The settings for joining nodes omitted the whole `object_store` section, because each host has its own endpoint and credentials.

**Fix.** They include `kms_key_id`. An earlier release replaces that section with its own, so it still reads them.

**Cost.** A cluster with a key must run `publish-config` once.

**Test.** `test_joined_node_encrypts_with_the_key_of_the_cluster`.
