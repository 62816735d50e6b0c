# Two tests of the proxy required that no connection is replaced

**Found by** a full test run at a load average above 150.

**Symptom.** `test_code_compiled_with_a_search_path_reaches_no_other_client` got the right values on readers, but four of its six backends were new.

**Cause.** The test was wrong. A waiting client moves to another reader with room after 0.1 s, and the connection that was being exported for it is then closed.
Pausing all backends for 0.45 s replaced three of six; without the pause, none was replaced. The failed run kept no evidence of such a delay.

**Fix.** That test and `test_settings_and_role_follow_their_client_and_reach_no_other` check every value in every attempt, and repeat until the backends of one attempt were reused.
