#include <CLI/CLI.hpp>

#include "apps/cli/commands.h"
#include "apps/launcher/local_cluster.h"

namespace fogrelay::cli {

void add_up_command(CLI::App& app, int& /*exit_code*/) {
  auto options = std::make_shared<launcher::LocalClusterOptions>();
  CLI::App* command = app.add_subcommand("up", "Run a whole cluster on this machine");
  const auto add_number = [command](const std::string& name, auto& value, double minimum,
                                    double maximum, const std::string& help) {
    using Number = std::remove_reference_t<decltype(value)>;
    command->add_option(name, value, help)
        ->check(CLI::Range(static_cast<Number>(minimum), static_cast<Number>(maximum)))
        ->capture_default_str();
  };
  command->add_option("--state-dir", options->state_directory, "Keys, configuration and logs")
      ->required()
      ->type_name("DIR");
  command
      ->add_option("--input", options->inputs,
                   "An MPEG-TS file, or udp://, srt:// or rtmp://HOST:PORT to listen on; once, or "
                   "once for each rendition. Or the HTTP URL of a .m3u8 or .mpd to pull, or "
                   "push://IP:PORT/KEY/PATH to receive one")
      ->type_name("SOURCE")
      ->allow_extra_args(false)
      ->capture_default_str();
  command
      ->add_option("--input-passphrase-file", options->input_passphrase_path,
                   "SRT passphrase; default: a generated one, for other machines only")
      ->type_name("FILE");
  command
      ->add_option("--input-program", options->input_program_numbers,
                   "Program number of each rendition in a multiplex; default: the first that is "
                   "present, or 1,2,... for a ladder")
      ->delimiter(',')
      ->check(CLI::Range(1, 65'535));
  command
      ->add_option("--input-ca-file", options->input_ca_path,
                   "Certificate authorities of an HTTPS input; default: the system's")
      ->check(CLI::ExistingFile)
      ->type_name("FILE");
  command->add_flag("--loop-input", options->loops_input, "Repeat an input file");
  command->add_flag("--add-aac-audio", options->adds_aac_audio,
                    "Add AAC for browsers to an input that has other audio");
  add_number("--site-count", options->site_count, 1, 64, "Sites, each an edge and a scheduler");
  add_number("--fog-count", options->fog_count, 0, 2000, "Fog nodes");
  command->add_option("--origin-count", options->origin_count, "With 3, etcd is started too")
      ->check(CLI::IsMember({1, 3}))
      ->capture_default_str();
  add_number("--base-port", options->base_port, 0, 65'535, "First port; 0 selects a free range");
  command->add_option("--host", options->host, "IP address of origins, edges and schedulers")
      ->capture_default_str();
  add_number("--mean-rate-kbps", options->mean_rate_kbps, 50, 1e6, "Declared stream rate");
  command->add_option("--peak-rate-kbps", options->peak_rate_kbps, "Its highest one-second rate")
      ->check(CLI::PositiveNumber);
  command->add_option("--buffer-kbit", options->buffer_kbit, "Its encoder's buffer (-bufsize)")
      ->check(CLI::PositiveNumber);
  command
      ->add_option("--lower-renditions-kbps", options->lower_renditions_kbps,
                   "Rates of further renditions, such as 2400,1200,500; the peak rate and the "
                   "buffer scale with them")
      ->delimiter(',')
      ->check(CLI::Range(50.0, 1e6));
  add_number("--edge-mbps", options->edge_mbps, 1, 1e6, "Egress cap of each edge");
  add_number("--fog-mbps", options->fog_mbps, 0.1, 1e5, "Upload cap of each fog node");
  command->add_option("--set", options->setting_assignments, "Override a system setting")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command->add_flag("--demo", options->is_demo,
                    "A small supply, with viewers and failures that the operations page starts");
  command->callback([options, command] {
    options->has_explicit_rate = command->count("--mean-rate-kbps") > 0;
    if (options->is_demo) {
      if (command->count("--site-count") == 0) options->site_count = 3;
      if (command->count("--fog-count") == 0) options->fog_count = 0;
      if (command->count("--edge-mbps") == 0) options->edge_mbps = 18;
      // Two small pictures take 12% of a core. A third, at 2,400 kbps, would take 5% more.
      if (command->count("--lower-renditions-kbps") + command->count("--input") +
              command->count("--mean-rate-kbps") ==
          0) {
        options->lower_renditions_kbps = {1200, 500};
        // The audience of the surge, which then fits on the lower renditions. --set comes later.
        options->setting_assignments.insert(options->setting_assignments.begin(),
                                            "expected_viewers=37");
      }
    }
    launcher::run_local_cluster(*options);
  });
}

}  // namespace fogrelay::cli
