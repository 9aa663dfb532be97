# WB1 to WB9: the workbench sent something else than it showed

**Found by** the independent test of the workbench.

| bug | how it showed | cause | fix |
| --- | --- | --- | --- |
| WB1, WB2 | A new tab showed and changed the last tab's settings, and *Allow loss* carried over and emptied another graph. | The toolbar kept the settings of the tab that it had last been told of, and YASGUI does not call a new tab selected. | The toolbar keeps no tab. It asks for the current one at each change, and is drawn again when a tab is added. |
| WB5 | A copied or reopened tab lost its settings. | They were kept beside the tab. | They are in the tab's own record. |
| WB8 | Two clicks 0.6 s apart applied an update twice. | A tab that had shown a commit asked no question. | The same update is sent again only after a question. |
| WB7 | A few triples in the default graph hid the named ones from a newcomer, and changed a tab that had never run. | The guess looked at named graphs only if the default graph was empty, and was kept only after a run. | The answer says that there are named graphs until somebody has chosen, and a tab keeps what it has shown. |
| WB4 | An ontology in a named graph could not be used. | There was no control for `axioms`. | A box beside *Infer*, which links carry. |
| WB3, WB6, WB9 | A download lost its run's timeout. An unfinished stage showed NaN. Two lists counted differently. | | The timeout is kept, the stage says "unfinished", and a remark tells how triples are counted. |
| LD8, LD9 | The independent test of these fixes found that a quick second press answered the new question, and that *Run it for up to 10 minutes* sent whatever the editor held by then. | | An answer counts only after the time of a double click, and the button repeats its own request. |

**Cost.** One more short query when the page opens, and one more click to repeat an update.

**Tests.** Six checks in `tests/clients/workbench_answers.cjs`, from `theToolbarShowsWhatIsSentHoweverATabIsOpened` on. Two older checks, of *Allow loss* and of a held key, now expect the question before a second run.
