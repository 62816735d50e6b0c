# A failover needed the credential service

**Found by.** An independent tester (a model) of the object store's clients.

**Symptom.** While the credential service failed, no standby took over and a clean stop lost its unlogged tables, although both nodes had credentials for six hours.

**Cause.** Each S3 client had its own cache of credentials, and elections and stops create new clients.

**Fix.** All clients of a process share one provider.

**Cost.** None.

**Test.** `test_standby_takes_over_with_its_credentials_while_their_service_is_down`.
