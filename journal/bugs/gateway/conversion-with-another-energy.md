# Frames were converted with the energy of another point

**Found by** an independent tester (a model).

**Symptom.** In an energy scan, each short acquisition got the geometry file that was written after its end. And if `rx_jsonpara photon_energy_kev` changed between two detector starts of one acquisition, 10 photons were stored as 20. The raw values were gone.

**Cause.** The files were read when the acquisition was opened, which is up to 3 s after its first piece. The parameters were read from the first header only.

**Fix.** Each acquisition keeps the content that was loaded when its first piece arrived. A reader compares the energy and `store_only` of each header with those of the acquisition, and leaves a piece raw if they differ.
Such a frame records its energy, also in a raw run, and a worker refuses to convert it with another. Converting it with its own energy was rejected, because the run's wavelength would still be wrong for indexing.

**Tests.** `test_acquisition_that_waits_for_a_port_keeps_the_files_of_its_first_piece`, `test_frames_after_a_change_of_the_parameters_stay_raw` and `test_calibration_that_does_not_apply_is_refused`.
